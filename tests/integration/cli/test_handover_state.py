"""A new member of a class that a handover carries must not be forgotten."""

import re

from harness.cluster import REPOSITORY

# Constants, references, locks and threads hold no state of their own.
STATELESS_PATTERN = re.compile(r"^const |&|Mutex|_mutex|ConditionVariable|ThreadPool|ReservedThread|jthread")


def test_each_codec_names_every_member_of_its_class():
    codecs = "".join(path.read_text() for path in REPOSITORY.glob("src/*/state_codecs.h"))
    codec_blocks = re.split(r"^};?$", codecs, flags=re.MULTILINE)
    headers = "".join(path.read_text() for path in REPOSITORY.glob("src/**/*.h"))
    classes = re.findall(r"friend StateCodec<(\w+)>;(.*?)^};", headers, re.MULTILINE | re.DOTALL)
    assert classes
    missing_members = []
    for name, body in classes:
        codec = "".join(block for block in codec_blocks if re.search(rf"(struct|void) StateCodec<\w+::{name}>", block))
        for type_name, member in re.findall(r"^  (\w[^(=/\n]*) (\w+_)\b(?= GUARDED_BY|;| =|\{)", body, re.MULTILINE):
            if not STATELESS_PATTERN.search(type_name) and not re.search(rf"\b{member}\b", codec):
                missing_members.append(f"{name}::{member}")
    assert missing_members == []
