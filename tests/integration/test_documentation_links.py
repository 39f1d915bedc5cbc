"""Every link of the Markdown files, and every mention of a page in the code, has a target."""

import collections
import pathlib
import re

REPOSITORY = pathlib.Path(__file__).parents[2]
CODE_DIRECTORIES = "benchmarks cmake include packaging python scripts src tests tools".split()
CODE_SUFFIXES = {".cc", ".cmake", ".h", ".py", ".sh", ".toml", ".txt", ".yml"}


def read_without_code_blocks(path):
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.M | re.DOTALL)


def list_anchors(path):
    """Returns the anchors that GitHub gives the headings of `path`."""
    headings = re.findall(r"^#+ (.*)", read_without_code_blocks(path), re.M)
    counts = collections.Counter(
        re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings
    )
    return [f"{anchor}-{index}" if index else anchor
            for anchor, count in counts.items() for index in range(count)]


def has_target(page_path, link):
    file_name, _, anchor = link.partition("#")
    target_path = page_path.parent / file_name if file_name else page_path
    return target_path.exists() and (not anchor or anchor in list_anchors(target_path))


def test_relative_links_have_targets():
    page_paths = [path for pattern in ("*.md", "docs/**/*.md", "journal/**/*.md")
                  for path in REPOSITORY.glob(pattern)]
    links = [(path, link) for path in page_paths
             for link in re.findall(r"\]\(([^):\s]+)\)", read_without_code_blocks(path))]
    assert len(links) > 100
    assert [f"{path}: {link}" for path, link in links if not has_target(path, link)] == []


def test_pages_that_the_code_mentions_exist():
    source_paths = [path for directory in CODE_DIRECTORIES
                    for path in (REPOSITORY / directory).rglob("*") if path.suffix in CODE_SUFFIXES]
    pattern = re.compile(r"\b(?:docs|journal)/[\w/.-]+\.md(?:#[\w-]+)?")
    links = [(path, link) for path in source_paths for link in pattern.findall(path.read_text())]
    assert len(links) > 50
    readme_path = REPOSITORY / "README.md"
    assert [f"{path}: {link}" for path, link in links if not has_target(readme_path, link)] == []
