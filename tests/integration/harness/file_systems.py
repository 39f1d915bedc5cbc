"""File systems on loop devices."""

import contextlib
import subprocess

from harness.prerequisites import report_missing_prerequisite


def run_or_skip(*command):
    """Returns the output of `command`. Reports a missing prerequisite if it fails."""
    try:
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()
    except FileNotFoundError:
        return report_missing_prerequisite(f"{command[0]} is not installed")
    except subprocess.CalledProcessError as error:
        return report_missing_prerequisite(f"cannot mount a file system: {error.stderr}")


@contextlib.contextmanager
def mount_file_system(directory, image_path, size_bytes, mkfs_command, sector_bytes=512):
    """Mounts a new file system on `directory`. It is freed once no process uses its files."""
    with image_path.open("wb") as image:
        image.truncate(size_bytes)
    device = run_or_skip("losetup", "--find", "--show", f"--sector-size={sector_bytes}", image_path)
    image_path.unlink()
    try:
        run_or_skip(*mkfs_command.split(), "-q", device)
        run_or_skip("mount", device, directory)
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)  # Deferred while it is mounted.
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
