# K39: `--file -` recorded rows that it was not given

**Found by.** The model-made command test.

**Symptom.** After a shell had read 7 of 10 rows from a redirected file, the command recorded all 10. It could not read a
socket.

**Cause.** It opened `/dev/stdin`, which opens the file again, and rewound to offset 0.

**Fix.** It duplicates descriptor 0, and both passes start at the offset that it had. No other command opens that path.

**Test.** `test_standard_input_is_read_from_its_offset` and `test_standard_input_may_be_a_socket` in
`system_tests/test_input.py`. Both failed with bf8be8d.

**Cost.** None.
