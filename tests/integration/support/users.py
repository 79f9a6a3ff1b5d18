"""Calls on behalf of unprivileged users."""

import os

import pytest

FIRST_UID, SECOND_UID, SHARED_GID = 61001, 61002, 61000

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="acting as other users needs root")


def serve_calls(connection, uid):
    """Only the calls run as `uid`, because receiving a function may import a module that the user cannot read."""
    os.setgroups([SHARED_GID])
    os.setegid(uid)
    os.umask(0)
    while True:
        function, arguments = connection.recv()
        os.seteuid(uid)
        try:
            result = function(*arguments)
        except OSError as error:
            result = error
        os.seteuid(0)
        connection.send(result)


class UserProcess:
    """A process with the user and group `uid`, in the group SHARED_GID. It keeps its descriptors between calls."""

    def __init__(self, testbed, uid):
        self.uid = uid
        self._child = testbed.start_process(serve_calls, uid)

    def try_call(self, function, *arguments):
        """Returns the result or the OSError."""
        self._child.connection.send((function, arguments))
        return self._child.receive_message()

    def call(self, function, *arguments):
        result = self.try_call(function, *arguments)
        if isinstance(result, OSError):
            raise result
        return result

    def get_errno(self, function, *arguments):
        """Returns 0 if the call succeeds."""
        result = self.try_call(function, *arguments)
        return result.errno if isinstance(result, OSError) else 0


def create_owned_file(path, contents, mode, uid, gid=None):
    path.write_bytes(contents)
    os.chown(path, uid, uid if gid is None else gid)
    path.chmod(mode)
