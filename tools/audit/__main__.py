"""A second opinion on the promises, written from the documents alone. It shares no code with the lab or its checker.

    python3 tools/audit run FLOODLINE FOLDER [SEED]    plain processes fail under load; about 5 minutes
    python3 tools/audit judge FOLDER                   holds what was recorded against each promise

It needs Linux, with `ip`, `tc`, `unshare` and `nsenter`, and leave to make network namespaces.
"""

import os
import pathlib
import sys

from flood import Flood
from judge import judge

match sys.argv[1:]:
    case ["run", *rest] if len(rest) in (2, 3):
        private = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*private, sys.executable, "-B", sys.argv[0], "inside", *rest])
    case ["inside", program, folder, *seed]:
        folder = pathlib.Path(folder).resolve()
        Flood(os.path.abspath(program), folder, int(seed[0]) if seed else 1).run()
        sys.exit(judge(folder))
    case ["judge", folder]:
        sys.exit(judge(pathlib.Path(folder)))
    case _:
        sys.exit(__doc__)
