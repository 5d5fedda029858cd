# A rejected governance entry is canceled, and an addition proves its key (U7, K329, K355)

## U7: a rejected entry could commit later

**Problem.** The command printed "was rejected" once f + 1 validators found an entry invalid. Any validator could keep the signed bytes, and record
them when they became valid: for 60 s, or up to 30 days for a file that was signed offline.

| Option | Result |
|---|---|
| A sequence number per governance key | New state and a new payload version. Offline signing would need the current number, and two operators of one key would collide |
| Wait for the expiry before reporting | Every typing error would cost 60 s, and a file's outcome would stay open for days |
| Validators record rejections, as planned for streams | An unknown key could then write to the ledger |
| The signer records a cancellation under the same request id | Chosen. R2 already excludes the original then, so there is no new state |

If the original wins the race, the cancellation gets its certificate as a conflict, and the command reports success. A signer that is not an active
member's key cannot cancel, and its outcome is reported as unknown.

The first version put the cancellation into the offline file, as an array. That broke programs that post the file over HTTP, so it is a second file.

**Cost.** One entry and one commit latency per rejection.

## K329: an addition without a quorum proved a member

The governance key of an addition had no proof of possession, so it could not be reserved at the lowest provable quorum without letting f members
block other keys (K341). A new action has the proof. The old action keeps its rule in stored history, because a validator that replays must reach the
state of one that loads a checkpoint.

`describe member` runs before a genesis file exists, so its proof names no ledger. The alternative, a required `--proof`, would have broken the documented
commands. A proof that is replayed on another ledger reserves the key only for the same member name.

An addition that 0.3.0 recorded keeps the flaw, like K40.

## K355: keys after a fork

`SecretKey::generate` now reads the operating system's generator. The other uses of the process's generator are jitter, the weights of batch
verification, which no peer sees, and nonces of the validator, which never forks. Request ids already came from the operating system.
