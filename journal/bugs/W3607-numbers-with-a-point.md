# W3607, P4404: what a person types

**Found by** an independent first deployment.

- `--quota 1.5` meant one byte, and `--files 500.000` meant 500. The check for a missing unit looked only at integers. Now a point needs a unit or an exponent, and text is trimmed first, so `2G ` is binary too.
- `--since` refused times as `date`, `ls --full-time` and a scheduled snapshot's name give them. It now takes those, by chrono's formats. Zones by other names than UTC and GMT stay refused, with advice, since `CST` and `IST` each mean several things.
- A host that did not resolve got the advice to run `baton up` on it (P4404). The error now names both meanings of the word.

The unit tests of `input.rs` and `testing/cases/commands/printing.py` show them.
