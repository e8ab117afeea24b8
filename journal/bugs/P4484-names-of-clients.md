# P4484: `baton evict render-0042` cannot work as its help shows it

**Found by** a newcomer's trial.

**How it showed.** A mount is called `HOST:/MOUNTPOINT`, so no client had that name. `baton limit` took a machine, but only with its domain. A last slash on the mountpoint made another name.

**Rule.** Both commands take the names that an operator would type, and refuse one that fits several clients or machines.

**Fix.** `clients::spelled` finds the one name or machine that is meant. `evict` takes a machine only if that has one client, and otherwise lists their sessions.

**Tests.** `a_client_is_found_by_its_machine_and_with_any_last_slash_but_never_guessed`, and `client_is_limited_and_evicted_by_its_machine`.
