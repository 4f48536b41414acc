# The API's certificate expired without an alert

**Found by** a review of the deployment's assumptions.

**Symptom.** `pomona join` issues the certificate for 730 days. Nothing reported its end, at which every HTTP client fails.

**Cause.** No metric had that time.

**Fix.** `pomona_certificate_expiry_timestamp_seconds` has the earliest end in the chain that the server has loaded, so a renewed file counts only after its reload. `PomonaCertificateExpiring` fires 30 days before.

**Cost.** None.

**Tests.** `Ctl.VerifiesTlsAndRefusesDowngrade` and `alerts_test.yml`.
