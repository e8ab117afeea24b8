# H8. A mount kept to servers' old addresses

## How it showed
A review of commit 61f4243 found it. Two servers were replaced on new addresses while a mount was syncing on the third. When that died, `fsync` never returned. An idle mount also hung if a gateway had been given a dead server's address.

## Cause
A dialer asked for news only when a shard fell silent, or while blocks travelled by gateways. A refusal ended a dial before any survey.

## Fix
Every client asks a server for news every 3 to 5 s, which replaces the survey that the routes for blocks made. A dial that is refused asks for news, and goes on if the shard has another host.

## Cost
One short connection from each client process about every 4 s. A mount that is away while every server moves can find them again only by the names that it was mounted with.

## Tests
`an_idle_client_learns_of_new_addresses` and `a_refusal_at_the_address_of_a_host_that_is_gone_is_not_the_last_word` in `io/net/tests/dialling.rs`, and the cases
`servers_replaced_under_a_mount` and `gateway_at_a_dead_servers_address`.

## Attack
Both tests of dialling fail with the fix taken out.
A tester of the operator's commands found that once all servers had new addresses, a command with a path in an older mount ignored `--cluster`. A mount now notes its file system's id too.
If its addresses are silent, the command goes by `--cluster`, provided that leads to that id. The case is `path_in_a_mount_whose_servers_have_moved`.
