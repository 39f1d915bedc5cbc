"""Builds the Python package's extension module with CMake. The metadata is in pyproject.toml."""

import pathlib
import re
import subprocess
import sys

import pybind11
from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

REPOSITORY = pathlib.Path(__file__).resolve().parent


class CMakeBuild(build_ext):
    def build_extension(self, extension: Extension) -> None:
        build_directory = pathlib.Path(self.build_temp).resolve()
        module_path = self.get_ext_fullpath(extension.name)  # type: ignore[no-untyped-call]
        job_count = subprocess.check_output([REPOSITORY / "scripts/count_jobs.sh"], text=True)
        for arguments in (
            [f"-S{REPOSITORY}", f"-B{build_directory}", "-GNinja", "-DCMAKE_BUILD_TYPE=Release",
             "-DSLOTKV_BUILD_WHEEL=ON", f"-DPython_EXECUTABLE={sys.executable}",
             f"-Dpybind11_DIR={pybind11.get_cmake_dir()}"],
            ["--build", str(build_directory), "--parallel", job_count.strip()],
            ["--install", str(build_directory), "--strip", "--prefix",
             str(pathlib.Path(module_path).resolve().parent)],
        ):
            subprocess.run(["cmake", *arguments], check=True)


setup(
    version=re.findall(r"slotkv VERSION (\S+)", (REPOSITORY / "CMakeLists.txt").read_text())[0],
    ext_modules=[Extension("slotkv._native", sources=[])],
    cmdclass={"build_ext": CMakeBuild},
    options={"build": {"build_base": "build/wheel"}},
)
