# `pomona join` left secrets, took the wrong file, or reported what it had not done

**Found by** two independent testers of the operator's tools, and by a review of the assumptions about TLS and Debian's packaging.

| What showed | Cause | Fix |
|---|---|---|
| A witness's host kept the API tokens and the authority's key | `join` installed the whole group file everywhere | A host without a relay keeps a copy without the three. It is written from the parsed tables, so it has no comments. A former relay's token and key files are removed, which the first version missed |
| A purge left the secrets, votes and journals | No `postrm` | It removes them. Records and recordings stay, because they cannot be replaced |
| `join` took another group's file, and moved the host's engine there | It compared only the authority, which a fleet shares | It compares `relay.group` too |
| `pomona ctl` could not verify the URL that `join` had written | The certificate named only the host's entry, and not `api.listen` or `api.url` | It names the URL's host too |
| For a higher `address_count`, `join` advised a rolling restart, after which all calls were silent for good | Every key that needs a restart got the same advice | While the relay runs, such a change is refused, and the error names the procedure |
| After an interrupted `join --restart`, each later `join` printed "reloaded" while the relay refused every reload, so a replaced token stayed valid | It compared the new files with the installed ones, which the process had never read | A file `SERVICE.needs-restart` exists from before the installation until the restart |
| A host that had missed a rotation was told to begin the rotation again | The error knew one cause | It names the other, and its remedy |

**Tests.** In `test_group_file.py`: `test_witness_gets_only_the_cluster_secret`, which now expects less in the witness's copy, `test_join_refuses_the_file_of_another_group_of_the_fleet` and
`test_certificate_names_the_host_of_the_api_url`. The rest is in `test_deployment.py`, on systemd.
