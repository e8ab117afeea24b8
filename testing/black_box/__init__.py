"""A black-box check of the promises in testing/promises.md. `scripts/check-black-box` runs it, and testing/README.md has a map."""
