# K888: nginx before 1.23.4 cannot reach a gateway with TLS by default (open)

**Found by.** A model-made test on real processes.

**Symptom.** Every call gets 502.

**Cause.** The gateway accepts only TLS 1.3, which that nginx offers only with `proxy_ssl_protocols`.

**Fix.** None was tried yet.

**Test.** `test_nginx_reaches_a_gateway_with_tls_as_the_manual_says` in `system_tests/test_gateway_bugs.py` is the expected failure.
