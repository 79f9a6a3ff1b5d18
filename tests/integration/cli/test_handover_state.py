"""A new member of a class that a handover carries must not be forgotten."""

import re

from harness.cluster import REPOSITORY

# Constants, references, locks and threads hold no state of their own.
STATELESS_PATTERN = re.compile(r"^const |&|Mutex|_mutex|ConditionVariable|ThreadPool|ReservedThread|jthread")


def read_sources(pattern):
    return "".join(path.read_text() for path in REPOSITORY.glob(pattern))


def test_each_export_function_names_every_member_of_its_class():
    """A member that is not carried is named in the function's comment."""
    definitions = read_sources("src/**/saved_*.cc").split("\n\n")
    classes = re.findall(r"^class (\w+) [^\n]*?\{$(.*?)^};", read_sources("src/**/*.h"), re.MULTILINE | re.DOTALL)
    exported_names = {name for text in definitions for name in re.findall(r"(\w+)::export_state\(.*\{", text)}
    assert exported_names and exported_names <= {name for name, _ in classes}
    missing_members = set()
    for name, body in classes:
        if name not in exported_names:
            continue
        function = "".join(text for text in definitions if re.search(rf"\b{name}::export_state\(.*\{{", text))
        for type_name, member in re.findall(r"^  (\w[^(=/\n]*) (\w+_)\b(?= GUARDED_BY|;| =|\{)", body, re.MULTILINE):
            if not STATELESS_PATTERN.search(type_name) and not re.search(rf"\b{member}\b", function):
                missing_members.add(f"{name}::{member}")
    assert missing_members == set()


def test_export_of_a_pipeline_names_every_field_of_its_write_state():
    (body,) = re.findall(r"^struct WriteState .*?^};", read_sources("src/overlay/*.h"), re.MULTILINE | re.DOTALL)
    fields = re.findall(r"^  \w[^(=/\n]* (\w+)(?:;| =)", body, re.MULTILINE)
    definitions = read_sources("src/overlay/saved_file.cc").split("\n\n")
    (function,) = [text for text in definitions if "WritePipeline::export_state" in text]
    assert fields and [field for field in fields if not re.search(rf"\b{field}\b", function)] == []
