"""Edits and queries beside saves that replace their file."""

import pytest

import sparsefs
from support.edits import PausedEdit, is_publication, run_before_update, write_tree
from support.interceptors import use_intercepted_mount


@pytest.mark.parametrize("files", [{}, {"model/shard": b"old"}], ids=["new file", "directory"])
def test_replacing_edit_wins_over_an_edit_directly_before_its_publication(testbed, files):
    interceptor = use_intercepted_mount(testbed)
    write_tree(testbed.remote.directory, files)
    name = next(iter(files), "model")

    def save_remotely():
        with sparsefs.edit(testbed.remote / "model") as copy:
            (copy.parent / name).write_bytes(b"other")

    edit = PausedEdit(testbed, testbed.local / "model", "--replace")
    (edit.path.parent / name).write_bytes(b"new")
    with run_before_update(interceptor, is_publication, save_remotely):
        assert edit.finish() == 0, edit.error
    testbed.cluster.run_with_config("gc")
    testbed.assert_history(*files.values(), b"other", b"new", name=name)


@pytest.mark.parametrize("query", ["start_from", "diff"])
def test_query_follows_a_rename_over_its_file(testbed, monkeypatch, query):
    for contents in b"first", b"other":
        (testbed.remote / "model").write_bytes(contents)
    exchange_messages = sparsefs._protocol._exchange_messages

    def replace_and_exchange(descriptor, request, path):
        if query in request.values():
            monkeypatch.undo()
            (testbed.remote / "next").write_bytes(b"new")
            (testbed.remote / "next").replace(testbed.remote / "model")
        return exchange_messages(descriptor, request, path)

    monkeypatch.setattr(sparsefs._protocol, "_exchange_messages", replace_and_exchange)
    if query == "diff":
        assert sparsefs.diff(testbed.local / "model") == [(0, 5)]
    else:
        sparsefs.clone(testbed.local / "model", testbed.local / "clone")
        testbed.assert_head(b"new", "clone")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the commit records the present head as its base")
def test_log_marks_the_commit_that_a_replacing_edit_has_dropped(testbed):
    testbed.publish_file()
    with sparsefs.edit(testbed.local / "model", replace=True) as copy:
        copy.write_bytes(b"new")
        testbed.publish_file()
    base, dropped, head = testbed.get_log()
    assert (head["base_sequence"], head["replaced_sequence"]) == (base["sequence"], dropped["sequence"])
