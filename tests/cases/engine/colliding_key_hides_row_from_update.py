#!/usr/bin/python3
"""An UPDATE must not skip a row because another row, whose key has the same 64-bit hash, was deleted meanwhile.

The hash has no secret, so a client can compute such keys. It depends on the table's tree id, which is small, so the
case inserts one pair of keys for each candidate id. The control changes one character of each deleted key.
"""
# xfail: known issue
import random
import string
import threading

from cases.support.script import check_setup, print_log
from cases.support.sql_sessions import run_case, run_statement, start_cluster, wait_until

CANDIDATE_TREE_IDS = range(2, 10)
WORD_MASK = 2**64 - 1
KEY_CHARACTERS = (string.ascii_letters + string.digits + "-_").encode()
KEY_SUFFIX = b"-000001"
# Two words, the suffix and the terminator.
ENCODED_KEY_BYTES = 24


def mix_bits(value):
    product = value * 0x9E3779B97F4A7C15
    return (product & WORD_MASK) ^ (product >> 64)


def hash_first_word(tree_id, word):
    """Returns the state of HashKey (src/engine/transaction/key_hash.h) after a key's first eight bytes."""
    return mix_bits(mix_bits(mix_bits(mix_bits(tree_id) + ENCODED_KEY_BYTES) ^ int.from_bytes(word, "little")))


def make_colliding_keys(tree_id, generator):
    """Returns two text keys with equal hashes in tree `tree_id`, the first of which sorts first."""
    while True:
        first_words = [prefix + bytes(generator.choices(KEY_CHARACTERS, k=6)) for prefix in (b"p-", b"q-")]
        difference = hash_first_word(tree_id, first_words[0]) ^ hash_first_word(tree_id, first_words[1])
        difference_bytes = difference.to_bytes(8, "little")
        choices = [[byte for byte in KEY_CHARACTERS if byte ^ mask in KEY_CHARACTERS] for mask in difference_bytes]
        if all(choices):
            second_word = bytes(options[0] for options in choices)
            other_second_word = bytes(byte ^ mask for byte, mask in zip(second_word, difference_bytes))
            return ((first_words[0] + second_word + KEY_SUFFIX).decode(),
                    (first_words[1] + other_second_word + KEY_SUFFIX).decode())


def find_fault(binary, is_control):
    generator = random.Random(1)
    kept_keys, deleted_keys = zip(*(make_colliding_keys(tree_id, generator) for tree_id in CANDIDATE_TREE_IDS))
    deleted_keys = [key[:-1] + "2" if is_control else key for key in deleted_keys]
    with (start_cluster(binary) as cluster, cluster.open_connection() as settlement,
          cluster.open_connection() as blocker, cluster.open_connection() as client):
        client.execute("CREATE TABLE payments (id text PRIMARY KEY, is_settled bool NOT NULL DEFAULT false)")
        for key in ["a-first", *kept_keys, *deleted_keys]:
            client.execute("INSERT INTO payments (id) VALUES (%s)", [key])
        # The lock only makes the UPDATE last, as a large table would.
        blocker.execute("BEGIN; SELECT FROM payments WHERE id = 'a-first' FOR UPDATE")
        update = threading.Thread(target=run_statement, args=[settlement, "UPDATE payments SET is_settled = true"])
        update.start()
        count_waits = "SELECT count(*) FROM pg_stat_activity WHERE blocking_pid IS NOT NULL"
        check_setup(wait_until(lambda: run_statement(client, count_waits) == [(1,)], 10), "the UPDATE does not wait")
        client.execute("DELETE FROM payments WHERE id = ANY(%s)", [deleted_keys])
        blocker.execute("COMMIT")
        update.join()
        print_log("rows:", run_statement(client, "SELECT count(*) FROM payments"))
        skipped_rows = run_statement(client, "SELECT id FROM payments WHERE NOT is_settled")
    return f"expected no unsettled row after an UPDATE of all rows, got {skipped_rows}" if skipped_rows else None


if __name__ == "__main__":
    run_case(find_fault)
