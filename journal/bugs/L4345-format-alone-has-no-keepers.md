# L4345: `format` alone gave a file system without keepers

A review of the defaults found it. Such a file system admitted clients at once, and had every loss that keepers are there to end. It now admits none until it has keepers, unless it was formatted with `--without-keepers`.
[The entry on that decision](../no-clients-before-keepers.md) has the options and the cost.

`keepers/first_keepers.py::new_file_system_admits_no_client_until_it_has_keepers` shows it.
