# L671: an upgrade forgot the servers' notes

## How it showed
A store went back just before the upgrade that brought the fix of [L711](L711-server-that-knew-better.md), and `baton up` served it. The earlier build refused it. An independent test of that fix found it.

## Cause
The notes had got another name and layout, and we had thought the old ones not worth reading.

## Fix
A note of the first form counts until its server has one of the second. It has no terms, so it stops only its own server's start.

## Cost
None. Such a server needs no `--trust-store`.

## Test
`a_note_of_the_first_form_is_found_by_its_own_server` covers only the reading. No release has written such notes, so the tests of upgrades have no program that does.
