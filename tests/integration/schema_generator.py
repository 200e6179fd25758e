"""Generates random schema changes between reads and writes, and random expressions on JSON, arrays and intervals."""

import json
import random

from sql_generator import MARK, Statement

ENUM_NAME = "level"
# For each type, literals of which some are equal without being identical.
COLUMN_TYPES = {
    "smallint": ["0", "1", "2", "-3"],
    "int": ["0", "1", "2", "-3", "70000"],
    "bigint": ["0", "1", "2", "5000000000"],
    "numeric(6,2)": ["0", "1.5", "2"],
    "numeric(9,2)": ["0", "1.5", "2"],
    "numeric": ["1", "1.0", "2.50"],
    "float8": ["0.1", "-2", "1e300", "NaN"],
    "varchar(3)": ["", "1", "a", "A"],
    "varchar(8)": ["", "1", "a", "A", "longer"],
    "text": ["", "1", "a", "A", "longer"],
    "boolean": ["true", "false"],
    "interval": ["1 day", "24 hours", "1 mon", "30 days", "-1 s"],
    "jsonb": ["1", "1.0", '"a"', "[]", "[1]", '{"a": 1}', '{"a": [2]}', "null"],
    "int[]": ["{}", "{1}", "{1,2}", "{1,NULL}", "{2}"],
    "text[]": ["{}", '{""}', "{a}", "{a,b}", "{NULL}"],
    ENUM_NAME: ["low", "mid", "high"],
}
KEY_EXPRESSIONS = {"text": "lower({})", "varchar(8)": "upper({})", "int": "({} % 2)", "jsonb": "({} ->> 'a')",
                   "int[]": "cardinality({})", "numeric": "abs({})"}
COLUMN_NAMES = list("abcdef")
INDEX_NAMES = [f"index_{number}" for number in range(4)]


def quote_text(text):
    return "'" + text.replace("'", "''") + "'"


class SchemaChangeGenerator:
    """Changes one table. Its model of the columns follows the statements that have succeeded."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.column_types = {"id": "int"}
        self.next_id = 0

    def list_setup_statements(self):
        key = self.random.choice(["PRIMARY KEY", "PRIMARY KEY", "UNIQUE"])
        return [f"CREATE TYPE {ENUM_NAME} AS ENUM ('low', 'mid', 'high')", f"CREATE TABLE t (id int {key})"]

    def choose_column(self):
        names = [name for name in self.column_types if name != "id"]
        return self.random.choice(names) if names else "a"

    def generate_literal(self, column, type_name=None, null_probability=0.15):
        values = COLUMN_TYPES[type_name or self.column_types.get(column, "int")]
        return "NULL" if self.random.random() < null_probability else quote_text(self.random.choice(values))

    def generate_key(self, column):
        template = KEY_EXPRESSIONS.get(self.column_types.get(column))
        return template.format(column) if template and self.random.random() < 0.5 else column

    def generate_condition(self, mark=""):
        column = self.choose_column()
        first, second = (mark + self.generate_literal(column, null_probability=0) + mark for _ in range(2))
        key = self.generate_key(column)
        if key != column:
            return f"{key} {self.random.choice(['=', '>='])} '1'"
        return self.random.choice([f"{column} = {first}", f"{column} > {first}", f"{column} <= {first}",
                                   f"{column} IN ({first}, {second})", f"{column} IS NOT NULL"])

    def generate_alteration(self):
        """Returns the text, and the column types if it succeeds."""
        types = dict(self.column_types)
        column, new_name = self.choose_column(), self.random.choice(COLUMN_NAMES)
        type_name = self.random.choice(list(COLUMN_TYPES))
        constraint = self.random.choice(["rule_0", "rule_1", "rule_2"])
        action = self.random.choice(["add"] * 4 + ["drop", "rename", "type", "type"] + ["other"] * 6)
        if action == "add":
            default = self.random.choice(["", f" DEFAULT {self.generate_literal(None, type_name)}"])
            types[new_name] = type_name
            return f"ADD {new_name} {type_name}{default}{self.random.choice(['', '', ' NOT NULL'])}", types
        if action == "drop":
            types.pop(column, None)
            return f"DROP {column}", types
        if action == "rename":
            types[new_name] = types.pop(column, None)
            return f"RENAME {column} TO {new_name}", types
        if action == "type":
            prefix = self.column_types.get(column, "")[:3]
            families = {"sma": ["int", "bigint"], "int": ["bigint", "numeric", "text"], "var": ["varchar(8)", "text"],
                        "num": ["numeric(9,2)", "numeric", "int"], "tex": ["varchar(3)"]}
            types[column] = self.random.choice(families.get(prefix, ["text"]) + [type_name])
            using = self.random.choice(["", "", f" USING {column}::text::{types[column]}"])
            return f"ALTER {column} TYPE {types[column]}{using}", types
        return self.random.choice([
            f"ALTER {column} SET DEFAULT {self.generate_literal(column)}", f"ALTER {column} DROP DEFAULT",
            f"ALTER {column} SET NOT NULL", f"ALTER {column} DROP NOT NULL",
            f"ADD CONSTRAINT {constraint} CHECK ({self.generate_condition()}){self.random.choice(['', ' NOT VALID'])}",
            f"ADD CONSTRAINT {constraint} UNIQUE ({column}, id)", f"VALIDATE CONSTRAINT {constraint}",
            f"DROP CONSTRAINT {constraint}", f"DROP CONSTRAINT IF EXISTS {constraint}",
            "DROP CONSTRAINT t_pkey", f"ADD PRIMARY KEY ({column}, id)"]), types

    def generate_index(self):
        name = self.random.choice(INDEX_NAMES)
        if self.random.random() < 0.4:
            return f"DROP INDEX {name}"
        keys = ", ".join(self.generate_key(self.choose_column()) for _ in range(self.random.randint(1, 2)))
        predicate = self.random.choice(["", f" WHERE {self.generate_condition()}"])
        if self.random.random() < 0.25:
            return f"CREATE UNIQUE INDEX {name} ON t ({keys}){predicate}"
        return f"CREATE INDEX {self.random.choice(['', 'CONCURRENTLY '])}{name} ON t ({keys}){predicate}"

    def generate_write(self):
        column = self.choose_column()
        row = f"id = {MARK}{self.random.randint(max(0, self.next_id - 12), self.next_id)}{MARK}"
        choice = self.random.random()
        if choice < 0.1:
            return f"DELETE FROM t WHERE {self.generate_condition(MARK)} RETURNING *"
        if choice < 0.45:
            return f"UPDATE t SET {column} = {MARK}{self.generate_literal(column)}{MARK} WHERE {row} RETURNING *"
        self.next_id += 1
        names = [name for name in self.column_types if name != "id" and self.random.random() < 0.8]
        values = [str(self.next_id)] + [MARK + self.generate_literal(name) + MARK for name in names]
        return f"INSERT INTO t ({', '.join(['id', *names])}) VALUES ({', '.join(values)}) RETURNING *"

    def generate_statement(self):
        """Returns the statement, and the column types if it succeeds."""
        choice = self.random.random()
        if choice < 0.25:
            text, types = self.generate_alteration()
            return Statement(f"ALTER TABLE t {text}", has_row_dependent_error=True), types
        if choice < 0.33:
            return Statement(self.generate_index(), has_row_dependent_error=True), self.column_types
        if choice < 0.7:
            return Statement(self.generate_write(), has_row_dependent_error=True), self.column_types
        conditions = " AND ".join(self.generate_condition(MARK) for _ in range(self.random.randint(1, 2)))
        where = self.random.choice(["", f" WHERE {conditions}", f" WHERE {conditions}"])
        order = self.generate_key(self.choose_column())
        limit = self.random.choice(["", " LIMIT 3"])
        return Statement(f"SELECT * FROM t{where} ORDER BY {order}, id{limit}", is_ordered=True), self.column_types


class ForeignKeyGenerator:
    """Changes three tables, each of which refers to the one before it with random actions."""

    ACTIONS = ["NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"]
    TABLE_COUNT = 3

    def __init__(self, seed):
        self.random = random.Random(seed)

    def list_setup_statements(self):
        statements = ["CREATE TABLE t0 (id int PRIMARY KEY, ref int UNIQUE)"]
        for number in range(1, self.TABLE_COUNT):
            on_delete, on_update = self.random.choices(self.ACTIONS, k=2)
            deferral = self.random.choice(["", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"])
            column = self.random.choice(["id", "ref"]) if number == 1 else "id"
            statements.append(f"CREATE TABLE t{number} (id int PRIMARY KEY, ref bigint DEFAULT 1 REFERENCES "
                              f"t{number - 1} ({column}) ON DELETE {on_delete} ON UPDATE {on_update} {deferral})")
            if self.random.random() < 0.5:
                statements.append(f"CREATE INDEX ON t{number} (ref)")
        return statements

    def generate_statement(self):
        table = f"t{self.random.randrange(self.TABLE_COUNT)}"
        first, second = (f"{MARK}{self.random.randrange(6)}{MARK}" for _ in range(2))
        insertion = f"INSERT INTO {table} VALUES ({first}, {self.random.choice([second, second, 'NULL'])})"
        return Statement(self.random.choice([
            insertion, insertion, insertion, f"{insertion} ON CONFLICT (id) DO UPDATE SET ref = excluded.ref",
            f"UPDATE {table} SET {self.random.choice(['id', 'ref'])} = {first} WHERE id = {second}",
            f"DELETE FROM {table} WHERE id = {first}", f"DELETE FROM {table} WHERE ref = {first}",
            f"SELECT * FROM {table}",
            self.random.choice(["BEGIN", "BEGIN; SET CONSTRAINTS ALL DEFERRED", "COMMIT", "COMMIT",
                                "SET CONSTRAINTS ALL IMMEDIATE"])]))


JSON_KEYS = ["a", "b", "ab", "", "0", "1", "-1", "é", 'q"']
INTERVAL_UNITS = ["us", "ms", "s", "seconds", "min", "m", "h", "hours", "day", "days", "weeks", "mon", "months", "year",
                  "decades", "c", "millennium"]
INTERVAL_FIELDS = ["millennium", "century", "decade", "year", "quarter", "month", "day", "hour", "minute", "second",
                   "milliseconds", "microseconds"]
TIMESTAMPS = ["2024-01-31 12:00", "2024-02-29 23:59:59.5", "2024-03-10 02:30", "2023-11-05 01:30", "1999-12-31"]


class ValueExpressionGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def generate_json_value(self, depth):
        kind = self.random.random() if depth > 0 else 1
        if kind < 0.35:
            return {self.random.choice(JSON_KEYS): self.generate_json_value(depth - 1)
                    for _ in range(self.random.randint(0, 3))}
        if kind < 0.65:
            return [self.generate_json_value(depth - 1) for _ in range(self.random.randint(0, 3))]
        return self.random.choice([None, True, False, 0, 1, 1.0, -2.5, 1e30, "a", "b", "1", "\n\u0001", "\U0001f600"])

    def generate_json_text(self):
        return json.dumps(self.generate_json_value(self.random.randint(0, 3)), ensure_ascii=self.random.random() < 0.5,
                          separators=self.random.choice([(",", ":"), (" , ", " : ")]))

    def generate_interval_text(self):
        def draw_number():
            return self.random.choice(["1", "2", "-1", "13", "1.5", "-0.25", "100", "0.001", "+3"])

        if self.random.random() < 0.2:
            date, time = ("".join(draw_number().lstrip("+") + unit for unit in units if self.random.random() < 0.5)
                          for units in ["YMWD", "HMS"])
            return f"P{date}T{time}"
        parts = [f"{draw_number()} {unit}" for unit in self.random.sample(INTERVAL_UNITS, self.random.randint(0, 3))]
        parts.append(self.random.choice(["", "", "04:05", "-4:05:06.7", "100:00:00", "1-2", "3 4:05", "7", "ago"]))
        return " ".join(parts)

    def generate_array_text(self, elements):
        return "{" + ",".join(self.random.choice([*elements, "NULL"]) for _ in range(self.random.randint(0, 4))) + "}"

    def mutate_text(self, text, alphabet):
        index = self.random.randint(0, len(text))
        return text[:index] + self.random.choice(["", *alphabet]) + text[index + self.random.randint(0, 1):]

    def cast_parameter(self, text, type_name):
        return f"{MARK}{quote_text(text)}{MARK}::{type_name}"

    def generate_json_expression(self):
        type_name = self.random.choice(["json", "jsonb"])
        either = self.cast_parameter(self.generate_json_text(), type_name)
        left, right = (self.cast_parameter(self.generate_json_text(), "jsonb") for _ in range(2))
        key, subscript = quote_text(self.random.choice(JSON_KEYS)), self.random.randint(-3, 3)
        path = quote_text(self.generate_array_text(["a", "b", "0", "1", "-1", "9"] * 3)) + "::text[]"
        flag = self.random.choice(["", ", true", ", false"])
        return self.random.choice([
            self.cast_parameter(self.mutate_text(self.generate_json_text(), '{}[]",:\\ 0e-u'), type_name),
            f"{either} -> {key}", f"{either} ->> {key}", f"{either} -> ({subscript})", f"{either} ->> ({subscript})",
            f"{either} #> {path}", f"{either} #>> {path}", f"{type_name}_typeof({either})",
            f"{type_name}_array_length({either})", f"{type_name}_strip_nulls({either})", f"{either}::jsonb::json",
            f"{type_name}_extract_path_text({either}, {key}, '0')", f"{type_name}_build_object({key}, {either})",
            f"{left} @> {right}", f"{left} <@ {right}", f"{left} ? {key}", f"{left} ?| {path}", f"{left} ?& {path}",
            f"{left} < {right}", f"{left} = {right}", f"{left} || {right}", f"{left} - {key}", f"{left} - {path}",
            f"{left} - ({subscript})", f"{left} #- {path}", f"jsonb_set({left}, {path}, {right}{flag})",
            f"jsonb_insert({left}, {path}, {right}{flag})", f"jsonb_pretty({left})",
            f"{left}::{self.random.choice(['int', 'numeric', 'boolean', 'float8'])}"])

    def generate_array_expression(self):
        type_name, elements = self.random.choice([
            ("int", ["1", "2", " 3 "]), ("numeric", ["1", "1.0", "2.5"]), ("interval", ['"1 day"', "24:00"]),
            ("text", ["a", "b c", '""', '"null"', '"q\\""', "\\,", '" "'])])
        left, right = (self.cast_parameter(self.generate_array_text(elements), f"{type_name}[]") for _ in range(2))
        element = f"({quote_text('{' + self.random.choice([*elements, 'NULL']) + '}')}::{type_name}[])[1]"
        return self.random.choice([
            self.cast_parameter(self.mutate_text(self.generate_array_text(elements), '}",\\ a'), "text[]"),
            f"{left} || {right}", f"{left} || {element}", f"array_prepend({element}, {left})", f"{left} < {right}",
            f"{left} = {right}", f"{left} @> {right}", f"{left} <@ {right}", f"{left} && {right}", f"to_json({left})",
            f"{element} = ANY({left})", f"{element} <> ALL({left})", f"array_position({left}, {element})",
            f"array_positions({left}, {element})", f"array_remove({left}, {element})", f"{left}::text[]",
            f"array_replace({left}, {element}, NULL)", f"array_length({left}, 1)", f"array_dims({left})",
            f"array_upper({left}, 1)", f"array_to_string({left}, '-')", f"array_to_string({left}, '', '*')",
            f"string_to_array({left}::text, {self.random.choice([quote_text(','), quote_text(''), 'NULL'])}, '2')",
            f"trim_array({left}, 1)", f"cardinality({left})"])

    def generate_interval_expression(self):
        left, right = (self.cast_parameter(self.generate_interval_text(), "interval") for _ in range(2))
        type_name = self.random.choice(["timestamp", "timestamptz"])
        first, second = (self.cast_parameter(self.random.choice(TIMESTAMPS), type_name) for _ in range(2))
        factor, field = self.random.choice(["2", "-1", "0.3", "7", "1e-3"]), self.random.choice(INTERVAL_FIELDS)
        fields = self.random.choice(["year", "month", "day to hour", "minute", "minute to second", "second(1)"])
        return self.random.choice([
            self.cast_parameter(self.mutate_text(self.generate_interval_text(), " 1:@"), "interval"), left,
            f"interval {quote_text(self.generate_interval_text())} {fields}", f"{left} + {right}", f"{left} - {right}",
            f"- {left}", f"{left} * {factor}", f"{left} / {factor}", f"{left} < {right}", f"{first} + {left}",
            f"{first} - {left}", f"{first}::date + {left}", f"{first} - {second}", f"age({first}, {second})",
            f"justify_hours({left})", f"justify_days({left})", f"justify_interval({left})", f"{left}::time",
            f"extract({field} FROM {left})", f"extract(epoch FROM {left})", f"date_trunc('{field}', {left})",
            f"date_bin('15 min', {first}, {second})"])

    def generate_statement(self):
        generate = self.random.choice([self.generate_json_expression, self.generate_array_expression,
                                       self.generate_interval_expression])
        return Statement(f"SELECT {generate()}")
