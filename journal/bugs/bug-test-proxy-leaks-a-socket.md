# The proxy of the Python tests could leave a socket unclosed

**Found by** a run of `test_faulty_server.py` on a loaded machine. It is a bug of the tests, and not of the product.

**Symptom.** A case failed with `ResourceWarning: unclosed socket`, which the suite treats as an error.

**Cause.** The proxy stopped while `loop.sock_accept` had accepted a connection, and its task had not resumed yet. The cancellation dropped that socket.

**Fix.** The task waits until the listener is readable, and accepts without a suspension. A script that connects just before each of 150 stops got 314 such warnings before, and none after.
