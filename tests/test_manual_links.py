"""The links of the Markdown files, and the pages that other files mention."""

import re
import subprocess

import pytest
from support.cluster import BINARY, REPOSITORY

# Only tracked files, since concurrent tests create and delete others.
FILES = [REPOSITORY / name for name in subprocess.check_output(
    ["git", "ls-files"], cwd=REPOSITORY, text=True).splitlines()]


def read_prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page):
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.+)$", read_prose(page), re.MULTILINE)]


def list_links(page):
    """Returns the path and the anchor of each relative link."""
    return [((page.parent / path).resolve() if path else page, anchor)
            for path, anchor in re.findall(r"\]\(([^)#: ]*)#?([^): ]*)\)",
                                           re.sub(r"`[^`\n]*`", "", read_prose(page)))]


def list_broken_links(page):
    return [f"{page.name}: {path.name}#{anchor}" for path, anchor in list_links(page)
            if not path.exists() or anchor and anchor not in list_anchors(path)]


def test_every_relative_link_and_anchor_resolves():
    assert [link for page in FILES if page.suffix == ".md"
            for link in list_broken_links(page)] == []


@pytest.mark.release_only
def test_links_of_the_installed_manual_resolve(tmp_path):
    subprocess.run(["cmake", "--install", BINARY.parents[1], "--prefix", tmp_path], check=True)
    pages = list(tmp_path.rglob("*.md"))
    assert pages and [link for page in pages for link in list_broken_links(page)] == []


def test_missing_page_and_anchor_are_detected(tmp_path):
    page = tmp_path / "a.md"
    page.write_text("# A `b`\n[1](#a-b) [2](a.md#c) [3](d.md)\n```\n# c\n```\n")
    assert list_broken_links(page) == ["a.md: a.md#c", "a.md: d.md#"]


def test_index_links_every_page():
    index = REPOSITORY / "docs/README.md"
    assert set(index.parent.rglob("*.md")) - {path for path, _ in list_links(index)} == {index}


def test_every_mentioned_page_exists():
    assert [f"{path.name}: {page}" for path in FILES
            for page in re.findall(r"(?<![\w/:])docs/[\w/-]+\.md", path.read_text(errors="ignore"))
            if not (REPOSITORY / page).exists()] == []
