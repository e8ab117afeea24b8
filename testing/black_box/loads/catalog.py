"""Which clients each load has. testing/README.md says what they do."""

import re
from collections.abc import Callable

from black_box.loads.attributes import dater, fidget, giver, linker, meddler
from black_box.loads.directories import browser, dweller, stamper
from black_box.loads.growing import follower, glimpser, grower, heir, seeker, tailer
from black_box.loads.locks import BYTE_GUARD, GUARDS, guard, locker, passer, slayer
from black_box.loads.logs import appender, grafter
from black_box.loads.mappings import filler, overtaker, sharer
from black_box.loads.names import namer
from black_box.loads.races import claimer, publisher, racer, subscriber, tangler
from black_box.loads.sizes import cutter, measurer, shearer, skimmer, stretcher
from black_box.loads.slots import all_slots, getter, setter
from black_box.loads.stale import ambusher, crowder
from black_box.loads.wandering import wanderer


class Worker:
    """One client, and the function that it runs."""

    def __init__(self, mount: int, work: Callable[..., None], *arguments: object) -> None:
        self.mount, self.work, self.arguments = mount, work, arguments
        # Its dice are seeded with this.
        self.name = "-".join(
            [work.__name__, str(mount)] + [re.sub(r"\W", "", str(it)[-7:]) for it in arguments if not isinstance(it, list)]
        )


def on_each(mounts: int, *works: Callable[..., None]) -> list[Worker]:
    return [Worker(m, work) for m in range(mounts) for work in works]


def usual_loads(mounts: int) -> dict[str, list[Worker]]:
    """`tail` and `glimpse` need `grow`."""
    everyone, growers, slots = range(mounts), mounts * 2, all_slots(mounts)
    return dict(
        grow=[Worker(m, grower, n) for m in everyone for n in range(2)]
        + [Worker(m, follower, n) for m in everyone for n in range(growers) if n != m * 2],
        slots=[Worker(it.writer, setter, i) for i, it in enumerate(slots)]
        + [Worker(m, getter, path) for m in everyone for path in sorted({it.path for it in slots})],
        append=on_each(mounts, appender),
        locks=[Worker(m, locker, kind) for m in everyone for kind in ("fcntl", "flock", "ofd")],
        publish=on_each(mounts, publisher, subscriber),
        race=on_each(mounts, racer),
        wander=[Worker(0, wanderer, n) for n in range(4)],
        names=[Worker(n, namer, n) for n in range(2)],
        overtake=[Worker(0, overtaker, n) for n in range(8)],
        crowd=[Worker(0, crowder, n) for n in range(2)],
        share=[Worker(0, sharer, n) for n in range(4)],
        ambush=[Worker(0, ambusher, n) for n in range(4 * mounts)],
        tangle=on_each(mounts, tangler),
        guard=[Worker(m, guard, *it) for m in everyone for it in GUARDS],
        cut=on_each(mounts, cutter, stretcher, measurer),
        dwell=[Worker(m, dweller, n) for m in everyone for n in range(2)],
        give=on_each(mounts, giver),
        link=on_each(mounts, linker) + [Worker(m, fidget, (m + n // 2) % mounts, n == 0) for m in everyone for n in range(3)],
        tail=[Worker(m, tailer, slot, n) for m in everyone for slot in (m * 2 + 1, (m * 2 + 2) % growers) for n in range(2)],
        glimpse=[Worker(m, glimpser, (m * 2 + 3) % growers) for m in everyone],
        slay=on_each(mounts, slayer),
    )


def named_loads(mounts: int) -> dict[str, list[Worker]]:
    """These run only when they are named. `seek` needs `grow`, and `meddle` needs `grow` and `slots`."""
    everyone = range(mounts)
    return dict(
        graft=on_each(mounts, grafter),
        handover=on_each(mounts, passer),
        stamp=on_each(mounts, stamper),
        browse=on_each(mounts, browser),
        fill=on_each(mounts, filler),
        meddle=on_each(mounts, meddler),
        claim=on_each(mounts, claimer),
        date=on_each(mounts, dater),
        inherit=on_each(mounts, heir),
        convert=[Worker(m, locker, "flock", True) for m in everyone],
        seek=[Worker(m, seeker, slot) for m in everyone for slot in range(mounts * 2)],
        bytes=[Worker(m, guard, *BYTE_GUARD) for m in everyone],
        shear=[Worker(0, shearer, n) for n in range(2)] + [Worker(m, skimmer, n) for m in everyone for n in range(2)],
    )


def workers(loads: str | None, mounts: int) -> list[Worker]:
    usual = usual_loads(mounts)
    known = usual | named_loads(mounts)
    return [worker for load in (loads.split(",") if loads else list(usual)) for worker in known[load]]
