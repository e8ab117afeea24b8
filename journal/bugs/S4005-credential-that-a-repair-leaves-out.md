# S4005: a credential from the lost seconds worked after a repair, and could not be revoked

An independent test of keepers left it as a lead, and one of the core showed it. An admin's credential was issued, and the store went back and was repaired. The credential still made volumes, was not listed, and could not be revoked. The next one got the same serial.

**The cause:** keepers counted only revocations, and any signed serial that is not revoked is admitted.

**The rule:** a credential that works is listed.

**The fix:** keepers also count the credentials. `credential issue` has them note that before it returns, and the servers do every two seconds. A repair lists the serials that the store lacks as `(lost)`, revokes them, and says how many.

**What lost:** to refuse every serial that the store does not list needs no keepers. But a credential would then be refused until each server had read the list, and a lost one would work again as soon as its serial was used twice. To have `credential issue` fail without the keepers would stop the steps after an adoption, which issue credentials first.

**The cost:** `credential issue` waits up to four seconds for keepers that are away. One that is issued while most are away, and lost before they return, stays unknown. A mount whose credential is revoked in this way stops, and needs a new one.

`keepers/repairs.py::repair_revokes_a_credential_that_the_store_has_lost` failed before the fix.
