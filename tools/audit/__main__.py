"""A second opinion on the promises, written from the documents alone. It shares no code with the lab or its checker.

    python3 tools/audit run FLOODLINE FOLDER [SEED]    plain processes fail under load; about 5 minutes
    python3 tools/audit SCENE FLOODLINE FOLDER [SEED]  the same for one aimed scene: wanderer, revocation, repair, marks, clocks,
                                                       parity, blocks, bits, mending, wreckage, hasty, backlog, errand, commands,
                                                       hoard, amnesia, logs, folding, gap, washout, burst, noise, hiss, renewal or lapse
    python3 tools/audit judge FOLDER                   holds what was recorded against each promise

It needs Linux, with `ip`, `tc`, `unshare` and `nsenter`, and leave to make network namespaces. `clocks`, `hoard`, `renewal` and `lapse`
need libfaketime, `folding` needs `strace`, and `burst`, `noise` and `hiss` the kernel's `ifb`.
"""

import os
import pathlib
import sys

from commands import Commands
from crowding import Backlog, Burst, Errand, Hiss, Noise
from damage import Bits, Blocks, Parity
from flood import Flood
from folding import Folding, Gap, Logs, Washout
from judge import judge
from loans import Amnesia, Hoard, Lapse, Renewal
from mending import Hasty, Mending, Wreckage
from scenes import Clocks, Marks, Repair, Revocation, Wanderer

SCENES = Wanderer, Revocation, Repair, Marks, Clocks, Parity, Blocks, Bits, Mending, Wreckage, Hasty, Backlog, Errand, Commands
SCENES += Hoard, Amnesia, Logs, Folding, Gap, Washout, Burst, Noise, Hiss, Renewal, Lapse
PLAYS = {"run": Flood, **{scene.__name__.lower(): scene for scene in SCENES}}

match sys.argv[1:]:
    case [play, *rest] if play in PLAYS and len(rest) in (2, 3):
        private = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*private, sys.executable, "-B", sys.argv[0], "inside", play, *rest])
    case ["inside", play, program, folder, *seed]:
        folder = pathlib.Path(folder).resolve()
        PLAYS[play](os.path.abspath(program), folder, int(seed[0]) if seed else 1).run()
        sys.exit(judge(folder))
    case ["judge", folder]:
        sys.exit(judge(pathlib.Path(folder)))
    case _:
        sys.exit(__doc__)
