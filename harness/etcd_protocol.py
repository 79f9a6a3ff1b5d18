"""Translates etcd's gRPC messages to and from the JSON of its gateway, in which proxies and tests inspect them."""

import base64
import itertools
from collections.abc import Iterator
from typing import Any

GRPC_PREFIX_SIZE = 5
LENGTH_DELIMITED = 2

# The gateway's path, the request type and the response type of each method.
METHODS = {
    "/etcdserverpb.KV/Txn": ("/v3/kv/txn", "TxnRequest", "TxnResponse"),
    "/etcdserverpb.Maintenance/Status": ("/v3/maintenance/status", "Empty", "StatusResponse"),
}
REPEATED_FIELDS = {"compare", "success", "failure", "responses", "kvs"}
# The name and type of each field that sparsefs uses, by its number.
MESSAGES: dict[str, dict[int, str]] = {
    "Empty": {},
    "TxnRequest": {1: "compare Compare", 2: "success RequestOp", 3: "failure RequestOp"},
    "Compare": {1: "result int", 2: "target int", 3: "key bytes", 64: "range_end bytes"}
    | {5: "create_revision int", 6: "mod_revision int", 7: "value bytes"},
    "RequestOp": {1: "request_range RangeRequest", 2: "request_put PutRequest"}
    | {3: "request_delete_range RangeRequest", 4: "request_txn TxnRequest"},
    "RangeRequest": {1: "key bytes", 2: "range_end bytes", 3: "limit int", 4: "revision int"}
    | {5: "sort_order int", 6: "sort_target int", 9: "count_only bool", 10: "min_mod_revision int"},
    "PutRequest": {1: "key bytes", 2: "value bytes"},
    "Header": {2: "member_id int", 3: "revision int", 4: "raft_term int"},
    "StatusResponse": {1: "header Header", 4: "leader int", 10: "isLearner bool"},
    "TxnResponse": {1: "header Header", 2: "succeeded bool", 3: "responses ResponseOp"},
    "ResponseOp": {1: "response_range RangeResponse", 2: "response_put Empty"}
    | {3: "response_delete_range Empty", 4: "response_txn TxnResponse"},
    "RangeResponse": {2: "kvs KeyValue", 4: "count int"},
    "KeyValue": {1: "key bytes", 2: "create_revision int", 3: "mod_revision int", 4: "version int", 5: "value bytes"},
}


def read_varint(data: Iterator[int]) -> int | None:
    """Returns None at the end of `data`."""
    value = 0
    for index, byte in enumerate(data):
        value |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            return value
    return None


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def decode_message(message_type: str, data: bytes) -> dict[str, Any]:
    """Skips the unknown fields of a response, and raises KeyError for one of a request."""
    message: dict[str, Any] = {}
    remaining = iter(data)
    while (tag := read_varint(remaining)) is not None:
        value: Any = read_varint(remaining)
        if tag % 8 == LENGTH_DELIMITED:
            value = bytes(itertools.islice(remaining, value))
        if tag // 8 not in MESSAGES[message_type] and "Request" not in message_type and message_type != "Compare":
            continue
        name, field_type = MESSAGES[message_type][tag // 8].split()
        if field_type in MESSAGES:
            value = decode_message(field_type, value)
        elif field_type != "int":
            value = bool(value) if field_type == "bool" else base64.b64encode(value).decode()
        message[name] = [*message.get(name, []), value] if name in REPEATED_FIELDS else value
    return message


def encode_message(message_type: str, message: dict[str, Any]) -> bytes:
    parts = []
    for number, field in MESSAGES[message_type].items():
        name, field_type = field.split()
        if name not in message:
            continue
        for value in message[name] if name in REPEATED_FIELDS else [message[name]]:
            if field_type in ("int", "bool"):
                parts += [encode_varint(number * 8), encode_varint(int(value))]
            else:
                data = base64.b64decode(value) if field_type == "bytes" else encode_message(field_type, value)
                parts += [encode_varint(number * 8 + LENGTH_DELIMITED), encode_varint(len(data)), data]
    return b"".join(parts)


def decode_grpc_body(message_type: str, body: bytes) -> dict[str, Any]:
    return decode_message(message_type, body[GRPC_PREFIX_SIZE:])


def encode_grpc_body(message_type: str, message: dict[str, Any]) -> bytes:
    data = encode_message(message_type, message)
    return len(data).to_bytes(GRPC_PREFIX_SIZE) + data


def is_commit_transaction(transaction: dict[str, Any]) -> bool:
    """Tells whether `transaction` appends to a file's history."""
    operations = transaction.get("success", [])
    if operations and "request_txn" in operations[0]:
        operations = operations[0]["request_txn"].get("success", [])
    puts = [operation.get("request_put") for operation in operations]
    return any(b"/history/" in base64.b64decode(put["key"]) for put in puts if put)


def has_succeeded(reply: dict[str, Any]) -> bool:
    """Tells whether a transaction ran its success branch, and so did any that is nested in it."""
    nested_replies = [response["response_txn"] for response in reply.get("responses", []) if "response_txn" in response]
    return bool(reply.get("succeeded")) and all(map(has_succeeded, nested_replies))
