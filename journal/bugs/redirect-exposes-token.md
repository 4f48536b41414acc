# `ctl` sent the token unencrypted after a redirect

**Found by** a review of the documented limits.

**Symptom.** With its default loopback URL, or through a tunnel, `ctl` followed a standby's redirect to an `http://` URL on another host, token included.

**Cause.** It refused only a redirect from HTTPS to HTTP.

**Fix.** It leaves loopback without TLS only if the selected `--url` already does. A relay listens on loopback by default, and redirects only to URLs in its file.

**Cost.** On a group without TLS, `ctl` needs `--url` with the relays' addresses.

**Test.** `Ctl.RefusesRedirectFromLoopbackToUnencryptedNetwork`.
