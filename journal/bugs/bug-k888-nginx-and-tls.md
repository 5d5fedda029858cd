# K888: nginx before 1.23.4 cannot reach a gateway with TLS by default

**Found by.** A model-made test on real processes.

**Symptom.** Every call gets 502.

**Cause.** The gateway accepts only TLS 1.3, which that nginx offers only with `proxy_ssl_protocols`.

**Fix.** The manual gives `proxy_ssl_protocols TLSv1.3;`, as it does for validators. Accepting TLS 1.2 was rejected: that feature of the TLS library would also be compiled into validators.

**Test.** `test_nginx_reaches_a_gateway_with_tls_as_the_manual_says` in `system_tests/test_gateway_bugs.py` takes the setting from the manual. It fails without the fix.

**Cost.** One line of configuration for an old nginx.
