# The keeper's process, and how a file system gets keepers

[The keepers' rules](keepers.md) are a core without I/O. This entry is about what surrounds it. The choices below were made by reasoning, and the losing options were not built.

## Who may call a keeper

A keeper has no keys to the store, so it cannot read the authority, and cannot know of revocations. Yet a caller can seal a segment or found the keeper.

| Option | Verdict |
|---|---|
| Admit the roles `server` and `admin` | A revoked admin could stop every shard until the credential expired |
| The same, and have servers send revocations | A second list that can go back with the keeper's disk, and a window after each start |
| **Admit only credentials that readers of the store sign for themselves** | Chosen. Whoever can make one owns the file system already. The price is that `baton keepers` needs the store's keys, and that `status` asks by way of a server |

## Whom a server takes for a keeper

A copy of the store that has not been adopted has production's authority, its id and its keepers' addresses. A drill on it would pass mutual TLS and close production's segments.

| Option | Verdict |
|---|---|
| Have the keeper remember the digest in the first greeting | The digest has a part that a restart of the machine may change, and an empty keeper would belong to whoever called first |
| **Put the keeper's name, the id and the metadata's site in the name that its certificate answers by** | Chosen. The handshake fails at the drill, and one keeper cannot pass for another. A store that has really moved needs new credentials for its keepers, which `baton up` writes at each start |

The authority does not list these credentials. They must be issued before the level rises, and release 0.2.1 could not read an authority with a new role in it.
TLS is always on, so there is one way to test. What it costs a commit was not measured by itself.

## Where the list is

Keepers must be listed before level 17 begins, but no earlier level can store a list. An object of its own would have been one more thing to go back or be lost.
So the list enters the roster in the swap that puts level 17 on trial, and leaves with it if the trial fails. From that level on, the roster ends in a list of variants, to which later levels append.

Founding tells a keeper that it has missed nothing. `baton keepers add` and `baton up` do it only while no keeper can have answered for this id: below level 17, and after `adopt`, which clears their addresses.
A store that goes back to such a moment looks the same, so both refuse if a keeper has notes of this id. Servers that are started by hand on such a store know of no keepers, and have only their own notes.

## One thread

The core, the links and the sync share a thread, so a record is never handed over, and what arrives during a sync shares the next. Greetings and status are on other threads, so a keeper whose disk hangs can say so.

## Wrong guesses

- A case expected a ring that has been cut to a valid size to be refused. The core takes it for damaged, and begins as an empty keeper, which is as safe and needs no operator.
