"""Queries that the commands never send: malformed ones, and those that a user's permissions must refuse."""

import contextlib
import errno
import json
import os
import random

import pytest

import sparsefs
from sparsefs import _protocol
from support.edits import write_tree
from support.users import FIRST_UID, UserProcess, create_owned_file, requires_root

COMMANDS = {
    "edit": ["create", "start", "start_from", "add_clones", "sync", "get_origin", "set_origin", "share_origin"],
    "snapshot": ["identify", "hash_extents", "find", "list", "delete"],
    **dict.fromkeys(["log", "chunks", "holders", "diff", "restore", "policy", "set_policy", "watch"], [None]),
    **dict.fromkeys(["vote", "refresh"], [None]),
}
FIELDS = ["action", "ballot", "clone", "edit", "from", "inode", "name", "names", "offset", "parent", "part", "path"]
FIELDS += ["position", "replace", "sequence", "to", "value", "values", "write_token"]
VALUES = [None, True, 0, 1, -1, 2**63, 2**64 - 1, 1.5, "", "YQ==", "Li4=", "block", "\0", [], [[]], ["YQ=="], [1], {}]
VALUES += [{"since": 2**64 - 1}, {"since": "1"}, {"commit": 1}, {"keep_for": "9" * 30 + "d"}]


def exchange_text(descriptor, text):
    message = _protocol._Message(0, len(text), text)
    _protocol._call_ioctl(descriptor, _protocol._QUERY_IOCTL, message, "")
    _protocol._call_ioctl(descriptor, _protocol._READ_REPLY_IOCTL, message, "")
    return json.loads(message.text[: message.length])


def test_deeply_nested_query_is_refused(testbed):
    with _protocol.open_handle(testbed.local.directory) as descriptor:
        text = b'{"command": "watch", "position": {}, "names": %s%s}' % (b"[" * 7900, b"]" * 7900)
        assert "levels" in exchange_text(descriptor, text)["error"]


def test_random_queries_raise_no_exception_in_the_mount(testbed):
    generator, tree = random.Random(1), testbed.local / "tree"
    write_tree(tree, {"model": b"weights"})
    testbed.cluster.run("snapshot", "create", tree, "best")
    testbed.child_stack.callback(testbed.cluster.run, "snapshot", "delete", tree, "best")
    sequence = sparsefs.log(tree / "model")[0].sequence
    with sparsefs._edits.create_edit(tree, replace=False) as edit, contextlib.ExitStack() as stack:
        edit.send_action("start")
        names = [".", "model", ".sparsefs", ".sparsefs/revisions/model", f".sparsefs/revisions/model/{sequence}"]
        names += [".sparsefs/snapshots", ".sparsefs/snapshots/best", ".sparsefs/snapshots/best/model"]
        paths = [*(tree / name for name in names), edit.get_working_copy(), edit.get_working_copy() / "model"]
        descriptors = [edit.lease, *(stack.enter_context(_protocol.open_handle(path)) for path in paths)]
        for descriptor in descriptors:
            for command, actions in COMMANDS.items():
                for action in actions * 4:
                    query = {"command": command, "action": action, "edit": edit.edit_id, "from": sequence}
                    fields = generator.sample(FIELDS, generator.randrange(5))
                    query.update({field: generator.choice([*VALUES, sequence]) for field in fields})
                    try:
                        _protocol.send_query(descriptor, query, "")
                    except OSError as error:
                        assert "the query has failed" not in str(error) and not isinstance(error, ConnectionError)


def send_query(path, flags, query):
    with _protocol.open_handle(path, flags) as descriptor:
        _protocol.send_query(descriptor, query, path)


@requires_root
@pytest.mark.parametrize("command", ["chunks", "diff", "snapshot"])
def test_write_permission_confirms_no_guess_of_the_contents(testbed, command):
    path, user = testbed.local / "model", UserProcess(testbed, FIRST_UID)
    create_owned_file(path, b"secret", 0o622, 0)
    sequence = sparsefs.log(path)[0].sequence
    query = {"command": command, "action": "hash_extents", "from": sequence, "to": sequence}
    assert user.get_errno(send_query, path, os.O_WRONLY, query) == errno.EACCES
    path.chmod(0o666)
    user.call(send_query, path, os.O_WRONLY, query)


@requires_root
def test_diff_needs_permission_to_read_a_replaced_revision(testbed):
    path, user = testbed.local / "model", UserProcess(testbed, FIRST_UID)
    create_owned_file(path, b"secret", 0o600, 0)
    create_owned_file(testbed.local / "new", b"public", 0o666, 0)
    (testbed.local / "new").replace(path)
    user.call(path.write_bytes, b"secret")
    guess, public, secret = (revision.sequence for revision in sparsefs.log(path))
    assert user.call(sparsefs.diff, path, public, guess) == [(0, 6)]
    assert user.get_errno(sparsefs.diff, path, secret, guess) == errno.EACCES
