"""Checks the promises on real processes. It shares no code with the lab or its checker.

    python3 tools/promise-check SCENE FLOODLINE FOLDER SEED [LAYOUT]
                                                               records a run of up to 10 minutes, and checks it
    python3 tools/promise-check judge FOLDER                   checks a recorded run again, and lists every violation
    python3 tools/promise-check doctor FOLDER                  falsifies a recorded run, and expects each lie to be caught
    python3 tools/promise-check upgrade OLD NEW FOLDER SEED    interrupts the migration of an older program's folders

The scenes are short, publisher, rollback, uplink, destroyed, stranded, flood, days, phones, attrition, small and
volunteers. The layouts are three-districts (the default), one-district, and headquarters, which has three districts too.
With FLOODLINE:NEXT in place of one program, half of the devices are upgraded to NEXT under load.
A seed fixes the choices, but not the timing. It needs Linux, root, loop devices, a C compiler, iproute2 and e2fsprogs.
All traffic stays in private network namespaces.
"""

import os
import sys
from pathlib import Path

from doctor import doctor
from history import History
from judge import judge
from scenes import SCENES, Scene
from upgrade import Upgrade
from world import LAYOUTS, World


def enter_namespaces() -> None:
    """Runs this program again as the first process of new namespaces, so that nothing outlives it."""
    if "PROMISE_CHECK_INSIDE" not in os.environ:
        os.environ["PROMISE_CHECK_INSIDE"] = "1"
        unshare = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*unshare, sys.executable, "-B", *sys.argv])


def report(folder: Path, examples: int) -> bool:
    verdict = judge(History.load(folder))
    print(verdict.report(examples))
    return not verdict.violations


def main() -> bool:
    match sys.argv[1:]:
        case [scene, program, folder, seed, *chosen] if scene in SCENES and set(chosen) <= set(LAYOUTS):
            enter_namespaces()
            layout = chosen[0] if chosen else LAYOUTS[0]
            programs = [Path(it).resolve() for it in program.split(os.pathsep)]
            Scene(World(programs, Path(folder).resolve(), int(seed), layout)).play(scene)
            return report(Path(folder), examples=3)
        case ["judge", folder]:
            return report(Path(folder), examples=sys.maxsize)
        case ["doctor", folder]:
            return doctor(Path(folder))
        case ["upgrade", old, new, folder, seed]:
            enter_namespaces()
            return Upgrade(Path(old).resolve(), Path(new).resolve(), Path(folder).resolve(), int(seed)).run()
        case _:
            sys.exit(__doc__)


sys.exit(0 if main() else 1)
