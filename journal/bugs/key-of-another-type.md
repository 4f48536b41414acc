# A key of another type than its certificate turns HTTPS off

**Found by.** Independent tests of reloading.

**Symptom.** `check-config` and SIGHUP accepted an RSA key with an ECDSA certificate, and every handshake then failed.

**Cause.** OpenSSL keeps one certificate and key per key type, and compares them only within a type.

**Fix.** `load_tls_identity` calls `SSL_CTX_check_private_key`, for the API and for the etcd client. It also refuses an
encrypted key instead of prompting for its pass phrase.

**Tests.** `Ctl.ServerRefusesAKeyOfAnotherTypeThanItsCertificate`.
