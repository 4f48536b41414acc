# The upgrade steps failed as typed

**Found by** an independent test of the operator's procedures, with the real packages.

**Cause.** The changelog added `[[witnesses]]` before the new package, and the old relays refuse that key. The new package also had the
release's version, so building it overwrote the one that a rollback needs.

**Fix.** The keys are added after the installation, and the version is 0.2.0.

**Test.** None: the suite has no package of the earlier release.
