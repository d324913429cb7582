"""Linux plumbing: commands, HTTP requests, and a file system whose power can be cut."""

import fcntl
import http.client
import os
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# A request that takes longer than this counts as unanswered. It leaves room for a busy machine.
REQUEST_TIMEOUT_S = 20
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def wait_for(condition: Callable[[], object], seconds: float, interval: float = 0.05) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def request(
    host: str, method: str, path: str, body: str | None, headers: dict[str, str], source: str = ""
) -> tuple[int, str]:
    """Returns the HTTP status and the body. The status is 0 if no answer came."""
    connection = http.client.HTTPConnection(
        host, timeout=REQUEST_TIMEOUT_S, source_address=(source, 0) if source else None
    )
    try:
        connection.request(method, path, body.encode() if body else None, headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


class Volume:
    """An ext4 file system on a loop device."""

    def __init__(self, path: Path) -> None:
        self.path = path
        path.mkdir()
        shell(f"truncate -s 512M {path}.img; mkfs.ext4 -q -b 4096 -N 512 -J size=4 {path}.img")
        self._mount()

    def _mount(self) -> None:
        # The long commit interval keeps the kernel from syncing what the program did not.
        shell(f"mount -o loop,commit=600 {self.path}.img {self.path}")

    def cut_power(self) -> None:
        """Drops everything that was not synced. The processes that use the volume must be dead."""
        root = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(root)
        # A child that another thread has just forked can hold the descriptor above for a moment.
        unmount = ["umount", str(self.path)]
        assert wait_for(lambda: subprocess.run(unmount, capture_output=True, check=False).returncode == 0, 30)
        self._mount()

    def sync(self) -> None:
        shell(f"sync -f {self.path}")
