# Keys in tokens and encrypted files, read-only keys and labels

**Problem.** After `replace-key` to a key in a hardware module no command could sign with it, so the member could not revoke a stolen client key (K356).
Every client key could submit, and none had a name.

| Question | Options | Choice |
|---|---|---|
| Where | In `client`, or a crate of its own | `keys`. The Python extension then links no dynamic loader, and has its callback anyway |
| URI parser | `pk11-uri-parser`, `pkcs11-uri`, or our own splitting with `percent-encoding` | Our own. The first quotes the whole URI, PIN included, in its errors. The second was not examined beyond its version, 0.1 |
| PIN fallback | Reuse the password file's variable | No: a file's password that is tried as a PIN locks the token |
| Labels | One registration with both attributes, as [format-4.md](format-4.md) planned, or two actions | Two. A member proof holds the registration, so a label in it would reach every holder of a certificate, and 0.3.0 could not verify that key's records. A separate action also labels genesis keys |
| Read-only | A flag that can change, or a kind of key | A kind. The client takes a confirmed "unauthorized" as final, and a key that could gain access later would make that false |

A module's exit handler can free state that a signing thread still uses, as in K501. So every command now exits without C exit handlers. That crash was not observed.

**Speed.** An import of 30,000 rows with a key in SoftHSM took 4.8, 5.4 and 6.5 s (4,600 to 6,200 records/s), at 0.8 ms of processor time each.
A key file reached 53,000 records/s. Both ran on ten cores of a shared machine. No real module was tried.
