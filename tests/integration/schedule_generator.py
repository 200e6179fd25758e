"""Draws the statements of concurrent transactions on a small table, such that both servers visit rows in one order."""

import dataclasses

KEY_COUNT = 6
CATEGORY_COUNT = 3


@dataclasses.dataclass(frozen=True)
class Schema:
    id_constraint: str
    has_tag_index: bool
    has_category_index: bool

    @property
    def has_primary_key(self):
        return self.id_constraint == "PRIMARY KEY"

    def format_definition(self, is_reference):
        """Hexad orders the equal entries of an index by primary key, which PostgreSQL has to be told."""
        text = f"CREATE TABLE items (id int {self.id_constraint}, tag int, category int, amount int);"
        if self.has_tag_index:
            text += "CREATE UNIQUE INDEX ON items (tag);"
        if self.has_category_index:
            text += f"CREATE INDEX ON items (category{', id' if is_reference else ''});"
        return text


SCHEMAS = [
    Schema("PRIMARY KEY", has_tag_index=True, has_category_index=True),
    Schema("PRIMARY KEY", has_tag_index=True, has_category_index=False),
    Schema("PRIMARY KEY", has_tag_index=False, has_category_index=False),
    Schema("NOT NULL UNIQUE", has_tag_index=True, has_category_index=False),
]


@dataclasses.dataclass
class Statement:
    text: str
    # The unique keys that it may add, as (column, value).
    new_keys: frozenset = frozenset()
    # Set if it locks a row that it names by one value of `id`.
    single_id: int | None = None
    changes_id: bool = False
    conflict_target: str | None = None


class StatementGenerator:
    def __init__(self, random, schema):
        self.random = random
        self.schema = schema

    def draw_key(self):
        return self.random.randint(1, KEY_COUNT)

    def draw_keys(self, min_count, max_count):
        return self.random.sample(range(1, KEY_COUNT + 1), self.random.randint(min_count, max_count))

    def draw_amount(self):
        return self.random.choice([0, 0, 10, -10])

    def format_row(self, row_id, tag):
        return f"({row_id}, {tag}, {self.random.randrange(CATEGORY_COUNT)}, {self.draw_amount()})"

    def draw_initial_rows(self):
        return "INSERT INTO items VALUES " + ", ".join(self.format_row(key, key) for key in self.draw_keys(3, 5))

    def draw_filter(self, scans_tags=True):
        """Returns a condition of which one index can serve one part, and the row's id if that part is one id."""
        key, keys = self.draw_key(), ", ".join(map(str, self.draw_keys(2, 4)))
        choices = [f"id IN ({keys})"] * 3 + [f"id = {key}"] * 2 + ["id > 0", f"id BETWEEN {key} AND {key + 2}"]
        if self.schema.has_tag_index:
            choices += [f"tag = {key}", *([f"tag IN ({keys})", f"tag >= {key}"] if scans_tags else [])]
        if self.schema.has_category_index:
            choices += [f"category = {key % CATEGORY_COUNT}"] * 2
        condition = self.random.choice(choices)
        residual = self.random.choice(["", "", "", " AND amount >= 0", " AND amount = 0", " AND category + 0 <> 1"])
        return condition + residual, key if condition == f"id = {key}" else None

    def draw_select(self):
        outputs = self.random.choice(["*", "*", "count(*), sum(amount)"])
        return Statement(f"SELECT {outputs} FROM items WHERE {self.draw_filter()[0]}")

    def draw_locking_select(self):
        condition, single_id = self.draw_filter()
        order = self.random.choice(["", "", " ORDER BY amount, id + 0", " ORDER BY -id LIMIT 2"])
        return Statement(f"SELECT * FROM items WHERE {condition}{order} FOR UPDATE",
                         single_id=None if order else single_id)

    def draw_update(self):
        assignment = self.random.choice([
            "amount = amount + 10", "amount = amount - 10", "amount = amount",
            f"category = (category + 1) % {CATEGORY_COUNT}",
        ])
        condition, single_id = self.draw_filter()
        return Statement(f"UPDATE items SET {assignment} WHERE {condition} RETURNING *",
                         single_id=single_id)

    def draw_tag_update(self):
        # An update of the index that it scans locks all of its rows before it writes the first.
        condition, single_id = self.draw_filter(scans_tags=False)
        tag = self.random.choice([self.draw_key(), "NULL"])
        return Statement(f"UPDATE items SET tag = {tag} WHERE {condition} RETURNING *", frozenset({("tag", tag)}),
                         single_id=single_id)

    def draw_id_update(self):
        old_id, new_id = self.draw_keys(2, 2)
        return Statement(f"UPDATE items SET id = {new_id} WHERE id = {old_id}", frozenset({("id", new_id)}),
                         single_id=old_id, changes_id=True)

    def draw_delete(self):
        condition, single_id = self.draw_filter()
        return Statement(f"DELETE FROM items WHERE {condition} RETURNING *",
                         single_id=single_id)

    def draw_insert(self, ids=None):
        rows = [(key, self.random.choice([key, key, self.draw_key(), "NULL"])) for key in ids or self.draw_keys(1, 3)]
        target = self.random.choice(["id", "tag"] if self.schema.has_tag_index else ["id"])
        update = f" ON CONFLICT ({target}) DO UPDATE SET amount = items.amount + excluded.amount + 1"
        clause = self.random.choice([
            "", " ON CONFLICT DO NOTHING", " ON CONFLICT DO NOTHING", f" ON CONFLICT ({target}) DO NOTHING",
            update, update + " WHERE items.amount = 0",
        ])
        values = ", ".join(self.format_row(*row) for row in rows)
        new_keys = frozenset(key for row_id, tag in rows for key in (("id", row_id), ("tag", tag)))
        return Statement(f"INSERT INTO items VALUES {values}{clause} RETURNING *", new_keys,
                         conflict_target=target if f"({target})" in clause else None)

    def draw_statements(self):
        """Returns the next statements of one session."""
        if self.random.random() < 0.15:
            ids = self.draw_keys(2, 3)
            deletion = f"DELETE FROM items WHERE id IN ({', '.join(map(str, ids))})"
            return [Statement(deletion), self.draw_insert(ids)]
        weights = {self.draw_select: 3, self.draw_locking_select: 3, self.draw_update: 6, self.draw_tag_update: 1.5,
                   self.draw_id_update: 1, self.draw_delete: 2, self.draw_insert: 5}
        return [self.random.choices(list(weights), list(weights.values()))[0]()]
