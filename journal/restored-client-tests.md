# Client tests that release 0.4.0 deleted or loosened

They tested the Python client that the Rust core replaced. Each has a successor on the Rust client.

| Test | Successor |
|---|---|
| `test_a_measured_handshake_extends_the_call_timeout` | `test_a_slow_handshake_extends_the_call_timeout`, which needed [a fix](bugs/bug-l15-fixed-call-timeout.md) |
| `test_calls_on_a_retired_connection_still_count_as_transfers` | `calls_on_a_retired_channel_still_count_as_transfers` |
| `test_after_repeated_timeouts_a_backlog_is_not_uploaded_at_once` | The same name, in `crates/flow/tests/rules/standby.rs` |
| `test_a_slow_look_up_serves_a_later_call_which_tries_every_address` | The same name, in `crates/network/src/resolver.rs` |

The last three passed without a change of the product.

`assert_conflicts` in `test_ordering.py` still accepts either payload for an id whose first call has failed. The manual admits the next call with a failed id as its retry, also with other
content, which is how an invalid record is corrected. Whether that call starts before or after the failure decides which payload is recorded, so no exact one can be required.
