# An engine with a non-ASCII name cannot be drained

**Found by.** An independent test of `pomona ctl`.

**Symptom.** Drain and resume got 400 for an engine that carried calls.

**Cause.** The router applied the rule for call identifiers to engine names.

**Fix.** It validates only call identifiers. An unknown engine gets 404.

**Tests.** `Operations.DrainAcceptsANonAsciiEngineName`.
