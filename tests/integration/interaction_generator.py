"""Generates reads, writes and migrations on a chain of foreign keys, with few keys, so that features interact.

Whether a statement succeeds does not depend on the order of rows: only a statement on one row changes `id`, and other
columns of unique keys are set to constants.
"""

import dataclasses
import enum
import random

from sql_generator import MARK, Statement

# Each table references the one before it.
TABLES = ["accounts", "entries", "notes"]
# The two names of a table that is created without keys.
IMPORT_NAMES = ["imports", "archive"]
KEY_COUNT = 6
ACTIONS = ["NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "CASCADE", "SET NULL", "SET NULL", "SET DEFAULT"]
STATES = ["'open'", "'paid'", "'void'"]
COLUMNS = "id, parent_id, amount, state"
INDEX_KEYS = {"parent": "(parent_id)", "amount": "(amount)", "state": "(state)",
              "partial": "((amount % 3)) WHERE state = 'open'"}
LIST_COLUMNS = ("SELECT relname, attname, attnotnull FROM pg_attribute JOIN pg_class c ON c.oid = attrelid "
                "WHERE relnamespace = 'public'::regnamespace AND relkind = 'r' AND attnum > 0 AND NOT attisdropped")


class Effect(enum.Flag):
    """What a statement may do, as far as a documented difference from PostgreSQL depends on it."""

    NONE = 0
    ADDS_KEY = enum.auto()
    REMOVES_KEY = enum.auto()
    CHANGES_KEY = enum.auto()
    REWRITES_TABLE = enum.auto()
    CHANGES_NAME = enum.auto()
    READS_CATALOG = enum.auto()
    DROPS_FOREIGN_KEY = enum.auto()


@dataclasses.dataclass
class TableStatement(Statement):
    effects: Effect = Effect.NONE


def mark_parameter(value):
    return f"{MARK}{value}{MARK}"


class InteractionGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.last_table, self.last_key = TABLES[0], 1

    def draw_chance(self, probability):
        return self.random.random() < probability

    def draw_table(self):
        """Often repeats the last table, so that statements conflict."""
        if self.draw_chance(0.5):
            self.last_table = self.random.choice(TABLES * 6 + IMPORT_NAMES)
        return self.last_table

    def draw_key(self):
        if self.draw_chance(0.6):
            self.last_key = self.random.randint(1, KEY_COUNT)
        return mark_parameter(self.last_key)

    def draw_amount(self):
        return self.random.choice(["0", "10", "20", "50", "NULL"])

    def draw_state(self):
        return mark_parameter(self.random.choice(STATES))

    def format_foreign_key(self, table):
        on_delete, on_update = self.random.choices(ACTIONS, k=2)
        deferral = self.random.choice(["", "", " DEFERRABLE INITIALLY DEFERRED"])
        return (f"ALTER TABLE {table} ADD CONSTRAINT {table}_parent_fkey FOREIGN KEY (parent_id) REFERENCES "
                f"{TABLES[TABLES.index(table) - 1]} ON DELETE {on_delete} ON UPDATE {on_update}{deferral}")

    def list_setup_statements(self):
        texts = []
        for table in [*TABLES, IMPORT_NAMES[0]]:
            key = " PRIMARY KEY" if table in TABLES else ""
            rows = [f"({row_id}, {self.random.choice([row_id, row_id, row_id, 2])}, {self.draw_amount()}, "
                    f"{self.random.choice(STATES)})" for row_id in range(1, 5)]
            texts += [f"CREATE TABLE {table} (id int{key}, parent_id int DEFAULT 1, amount int CHECK (amount >= 0), "
                      "state varchar(8))", f"INSERT INTO {table} VALUES {', '.join(rows)}"]
            texts += [f"CREATE INDEX {table}_{name} ON {table} {keys}" for name, keys in INDEX_KEYS.items()
                      if table in TABLES and self.draw_chance(0.5)]
        return texts + [self.format_foreign_key(table) for table in TABLES[1:]]

    def draw_condition(self):
        return self.random.choice([
            *[f"t.id = {self.draw_key()}"] * 4, f"t.id IN ({self.draw_key()}, {self.draw_key()})",
            f"t.parent_id = {self.draw_key()}", f"t.state = {self.draw_state()}", "t.amount >= 20",
            "t.amount % 3 = 1 AND t.state = 'open'", f"t.id = {self.draw_key()} AND t.amount >= 10"])

    def list_reads(self, table):
        condition = self.draw_condition()
        texts = [
            f"SELECT * FROM {table}", f"SELECT {COLUMNS} FROM {table} t WHERE {condition}",
            f"SELECT id FROM {table} t WHERE {condition}", f"SELECT count(t), count(amount) FROM {table} t",
            f"SELECT amount FROM {table} ORDER BY amount DESC NULLS LAST LIMIT 2",
            f"SELECT p.id, t.id, t.state FROM accounts p LEFT JOIN {table} t ON t.parent_id = p.id"]
        return [*map(TableStatement, texts), TableStatement(LIST_COLUMNS, effects=Effect.READS_CATALOG)]

    def generate_read(self):
        return self.random.choice(self.list_reads(self.draw_table()))

    def generate_locking_read(self):
        table, condition = self.draw_table(), self.draw_condition()
        strength = self.random.choice(["UPDATE", "UPDATE", "NO KEY UPDATE"])
        return TableStatement(self.random.choice([
            *[f"SELECT {COLUMNS} FROM {table} t WHERE {condition} FOR {strength}"] * 2,
            f"SELECT t.id, l.doubled FROM {table} t, LATERAL (SELECT t.amount * 2 AS doubled OFFSET 0) l "
            f"WHERE {condition} FOR {strength} OF t"]))

    def generate_insert(self, table):
        rows = [f"({self.draw_key()}, {self.draw_key()}, {mark_parameter(self.draw_amount())}, {self.draw_state()})"
                for _ in range(self.random.choice([1, 1, 1, 2]))]
        clause = self.random.choice(["", "", " ON CONFLICT DO NOTHING", " ON CONFLICT (id) DO UPDATE SET "
                                     "parent_id = excluded.parent_id, amount = t.amount + 10"])
        source = f"VALUES {', '.join(rows)}"
        if self.draw_chance(0.15):
            source = f"SELECT id + 1, id, amount, state FROM accounts WHERE id = {self.draw_key()}"
        effects = Effect.ADDS_KEY | (Effect.REMOVES_KEY if "UPDATE" in clause else Effect.NONE)
        return f"INSERT INTO {table} AS t ({COLUMNS}) {source}{clause}", effects

    def generate_update(self, table):
        assignment = self.random.choice(["amount = amount + 10", "amount = amount - 10", "amount = 30",
                                         f"state = {self.draw_state()}", f"parent_id = {self.draw_key()}"])
        # The unique index has `state` and `parent_id`.
        effects = Effect.NONE if assignment.startswith("amount") else Effect.ADDS_KEY | Effect.REMOVES_KEY
        return f"UPDATE {table} t SET {assignment} WHERE {self.draw_condition()}", effects

    def generate_joined_update(self, table):
        return (f"UPDATE {table} t SET amount = t.amount + p.other_amount FROM (SELECT id AS other_id, amount AS "
                f"other_amount FROM accounts) p WHERE other_id = t.parent_id AND {self.draw_condition()}", Effect.NONE)

    def generate_key_update(self, table):
        return (f"UPDATE {table} t SET id = {self.draw_key()} WHERE t.id = {self.draw_key()}",
                Effect.ADDS_KEY | Effect.REMOVES_KEY | Effect.CHANGES_KEY)

    def generate_delete(self, table):
        return f"DELETE FROM {table} t WHERE {self.draw_condition()}", Effect.REMOVES_KEY

    def generate_write(self):
        weights = {self.generate_insert: 6, self.generate_update: 5, self.generate_joined_update: 1,
                   self.generate_key_update: 1.5, self.generate_delete: 2.5}
        text, effects = self.random.choices(list(weights), list(weights.values()))[0](self.draw_table())
        writing_cte = f"WITH w AS ({text} RETURNING t.id, t.parent_id, t.amount)"
        text = self.random.choice([
            *[text] * 5, f"{text} RETURNING {COLUMNS}", f"{writing_cte} SELECT * FROM w", f"{writing_cte} SELECT 1",
            f"{writing_cte} SELECT w.id, p.amount FROM w LEFT JOIN accounts p ON p.id = w.parent_id"])
        return TableStatement(text, has_row_dependent_error=True, effects=effects)

    def generate_parent_write(self):
        """Removes a key that the last row of the last table probably references."""
        table = TABLES[TABLES.index(self.last_table) - 1] if self.last_table in TABLES[1:] else TABLES[0]
        condition = f"WHERE id = {mark_parameter(self.last_key)}"
        text = self.random.choice([f"DELETE FROM {table}", f"UPDATE {table} SET id = {self.random.randint(5, 6)}"])
        effects = Effect.REMOVES_KEY | (Effect.NONE if "DELETE" in text else Effect.ADDS_KEY | Effect.CHANGES_KEY)
        return TableStatement(f"{text} {condition}", has_row_dependent_error=True, effects=effects)

    def generate_statement(self):
        weights = {self.generate_read: 2, self.generate_locking_read: 2, self.generate_write: 6,
                   self.generate_parent_write: 2}
        return self.random.choices(list(weights), list(weights.values()))[0]()

    def generate_migration(self):
        """Returns the statements of one transaction that changes the schema."""
        table, child = self.draw_table(), self.random.choice(TABLES[1:])
        alter, index = f"ALTER TABLE {table}", self.random.choice(list(INDEX_KEYS))
        old_name, new_name = self.random.choice([IMPORT_NAMES, IMPORT_NAMES, IMPORT_NAMES[::-1]])
        rename = f"ALTER TABLE {old_name} RENAME TO {new_name}"
        drop_foreign_key = f"ALTER TABLE {child} DROP CONSTRAINT IF EXISTS {child}_parent_fkey"
        effects, *texts = self.random.choice([
            *[(Effect.NONE, f"CREATE INDEX IF NOT EXISTS {table}_{index} ON {table} {INDEX_KEYS[index]}")] * 3,
            (Effect.NONE, f"DROP INDEX IF EXISTS {table}_{index}"),
            (Effect.NONE, f"CREATE UNIQUE INDEX {table}_unique ON {table} (state, parent_id)"),
            (Effect.NONE, f"DROP INDEX IF EXISTS {table}_unique"),
            (Effect.NONE, f"UPDATE {table} SET amount = 0 WHERE amount IS NULL", f"{alter} ALTER amount SET NOT NULL"),
            (Effect.NONE, f"{alter} ALTER amount DROP NOT NULL"),
            # A rewrite if the table has the partial index.
            (Effect.REWRITES_TABLE, f"{alter} ALTER state TYPE text"),
            (Effect.NONE, f"{alter} ADD CONSTRAINT amount_limit CHECK (amount < 50) NOT VALID"),
            (Effect.NONE, f"{alter} VALIDATE CONSTRAINT amount_limit"),
            (Effect.CHANGES_NAME, f"{alter} ADD extra int DEFAULT 7", f"UPDATE {table} SET extra = id"),
            (Effect.CHANGES_NAME, f"{alter} DROP IF EXISTS extra"),
            (Effect.DROPS_FOREIGN_KEY, drop_foreign_key, self.format_foreign_key(child)),
            (Effect.DROPS_FOREIGN_KEY, drop_foreign_key, f"UPDATE {child} SET parent_id = 6 WHERE id = 1",
             f"{self.format_foreign_key(child)} NOT VALID"),
            (Effect.NONE, f"ALTER TABLE {child} VALIDATE CONSTRAINT {child}_parent_fkey"),
            (Effect.REWRITES_TABLE, f"{alter} ALTER amount TYPE int USING amount + 10"),
            (Effect.REWRITES_TABLE | Effect.REMOVES_KEY, "TRUNCATE notes"),
            (Effect.CHANGES_NAME, rename),
            (Effect.REWRITES_TABLE | Effect.CHANGES_NAME, f"ALTER TABLE {old_name} ADD PRIMARY KEY (id)", rename)])
        if rename in texts:
            self.last_table = new_name
        return [TableStatement(text, has_row_dependent_error=True, effects=effects) for text in texts]

    def generate_transaction(self):
        statements = self.generate_migration() if self.draw_chance(0.2) else []
        return statements + [self.generate_statement() for _ in range(self.random.choice([1, 1, 2, 4]))]
