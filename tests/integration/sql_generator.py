"""Generates random schemas and statements from Hexad's SQL subset.

A statement's outcome never depends on the order in which rows are visited, because PostgreSQL's is physical. So an
expression that can fail is evaluated on at most one row, and a multi-row UPDATE sets unique columns to constants.
"""

import dataclasses
import random
import re

SMALL_INTEGERS = [str(number) for number in range(-4, 12)]
DECIMALS = ["0", "1", "2", "-3", "1.5", "1.50", "-0.25", "2.345", "10", "99.99", "0.005", "7.000"]
STRINGS = ["", "a", "a ", "ab", "abc", "b", "B", "it's", "x,y", 'q"', "é", "日本", "1", "a\\b", "t\tb", " a"]
DATES = ["2024-02-29", "1999-12-31", "2000-01-01", "2000-01-02", "1969-07-20", "2024-03-10", "infinity"]
TIMES = [*DATES, "2024-03-10 02:30:00", "2000-01-01 00:00:00.000001", "1999-12-31 23:59:59.75"]
BOUNDARY_NUMBERS = ["32767", "-32768", "32768", "2147483647", "-2147483648", "2147483648", "9223372036854775807"]


@dataclasses.dataclass(frozen=True)
class SqlType:
    name: str
    category: str
    values: list


TYPES = [
    SqlType("smallint", "number", SMALL_INTEGERS),
    SqlType("int", "number", SMALL_INTEGERS),
    SqlType("int", "number", SMALL_INTEGERS),
    SqlType("bigint", "number", [*SMALL_INTEGERS, "70000", "-70000"]),
    SqlType("numeric", "number", DECIMALS),
    SqlType("numeric(6,2)", "number", DECIMALS),
    SqlType("text", "string", STRINGS),
    SqlType("varchar(4)", "string", STRINGS),
    SqlType("char(4)", "string", STRINGS),
    SqlType("boolean", "boolean", ["true", "false"]),
    SqlType("bytea", "bytea", ["\\x", "\\x00", "\\x0001", "\\x01", "\\xff", "\\xff00", "abc"]),
    SqlType("uuid", "uuid", [f"{digit * 8}-0000-4000-8000-{digit * 12}" for digit in "019af"]),
    SqlType("date", "time", DATES),
    SqlType("timestamp", "time", TIMES),
    SqlType("timestamptz", "time", [*TIMES, "2024-03-10 07:30:00+05:30"]),
]
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">="]
# Delimits a literal that the test may send as a parameter instead.
MARK = "\0"


@dataclasses.dataclass
class Column:
    name: str
    type: SqlType


@dataclasses.dataclass
class Table:
    name: str
    columns: list
    primary_key: list
    # The column lists of all indexes and constraints that were ever requested.
    keys: list = dataclasses.field(default_factory=list)
    unique_keys: list = dataclasses.field(default_factory=list)
    # Hexad checks the primary key first, and PostgreSQL checks keys in order of creation.
    may_have_late_primary_key: bool = False


@dataclasses.dataclass
class Statement:
    marked_text: str
    is_ordered: bool = False
    # The result may hold either of two equal values, such as 1.5 and 1.50.
    has_ties: bool = False
    # Different rows may fail in different ways.
    has_row_dependent_error: bool = False
    copy_data: str = ""

    def get_text(self):
        return self.marked_text.replace(MARK, "")

    def extract_parameters(self):
        parts = self.marked_text.split(MARK)
        parameters = [None if part == "NULL" else re.sub("^'|'$", "", part).replace("''", "'") for part in parts[1::2]]
        parts[1::2] = [f"${number + 1}" for number in range(len(parameters))]
        return "".join(parts), parameters


def join_names(columns):
    return ", ".join(column.name for column in columns)


class StatementGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.prefix = f"t{seed}"
        self.tables = []
        self.repeatable_statements = []

    def draw_chance(self, probability):
        return self.random.random() < probability

    def choose_columns(self, table, max_count):
        return self.random.sample(table.columns, self.random.randint(1, min(max_count, len(table.columns))))

    def choose_type(self, category):
        return self.random.choice([sql_type for sql_type in TYPES if sql_type.category == category])

    def generate_literal(self, sql_type, null_probability=0.05):
        if self.draw_chance(null_probability):
            return "NULL"
        value = self.random.choice(sql_type.values)
        if sql_type.category in ("number", "boolean") and self.draw_chance(0.9):
            return value
        return "'" + value.replace("'", "''") + "'"

    def generate_parameter(self, sql_type, null_probability=0.05):
        return MARK + self.generate_literal(sql_type, null_probability) + MARK

    def generate_expression(self, columns, category, depth):
        """Returns a typed expression that cannot fail."""
        if category == "boolean" and depth > 0 and self.draw_chance(0.7):
            return f"({self.generate_condition(columns, depth - 1)})"
        matches = [column for column in columns if column.type.category == category]
        if depth == 0 or self.draw_chance(0.3):
            if matches and self.draw_chance(0.75):
                return self.random.choice(matches).name
            sql_type = self.choose_type(category)
            return f"({self.generate_literal(sql_type)})::{sql_type.name}"
        left, right = (self.generate_expression(columns, category, depth - 1) for _ in range(2))
        forms = [
            f"coalesce({left}, {right})",
            f"CASE WHEN {self.generate_condition(columns, depth - 1)} THEN {left} ELSE {right} END",
            f"CASE {left} WHEN {right} THEN {left} END",
        ]
        if category == "number":
            forms += [f"({left} + {right})", f"({left} - {right})", f"({left} * 2)", f"({left} % 3)", f"(- {left})"]
            forms += [f"({left}::bigint / 2)", f"{left}::numeric", f"({left} + 0.5)"]
        elif category == "string":
            forms += [f"({left} || {right})", f"{self.generate_expression(columns, 'number', 0)}::text"]
        if category in ("string", "time"):
            forms.append(f"{left}::{self.choose_type(category).name}")
        return self.random.choice(forms)

    def generate_column_test(self, column):
        first, second, third = (self.generate_parameter(column.type) for _ in range(3))
        negation = self.random.choice(["", "", "", "NOT "])
        other_type = self.choose_type(column.type.category)
        return self.random.choice(
            [
                f"{column.name} {self.random.choice(COMPARISONS)} {first}",
                f"{column.name} {self.random.choice(COMPARISONS)} {first}",
                f"{first} {self.random.choice(COMPARISONS)} {column.name}",
                f"{column.name} {self.random.choice(COMPARISONS)} ({self.generate_literal(other_type)})::"
                + other_type.name,
                f"{column.name} {negation}BETWEEN {first} AND {second}",
                f"{column.name} {negation}IN ({first}, {second}, {third})",
                f"{column.name} IS {self.random.choice(['', 'NOT '])}NULL",
            ]
        )

    def generate_condition(self, columns, depth):
        if columns and (depth == 0 or self.draw_chance(0.4)):
            return self.generate_column_test(self.random.choice(columns))
        if depth > 0 and self.draw_chance(0.6):
            left, right = (self.generate_condition(columns, depth - 1) for _ in range(2))
            return self.random.choice([f"({left} AND {right})", f"({left} OR {right})", f"(NOT {left})"])
        category = self.random.choice(TYPES).category
        left, right, other = (self.generate_expression(columns, category, max(depth - 1, 0)) for _ in range(3))
        if self.draw_chance(0.2):
            return f"{left} IN ({right}, {other})"
        return f"{left} {self.random.choice(COMPARISONS)} {right}"

    def generate_where(self, table, key):
        """Often restricts a prefix of `key`, so that an index applies."""
        conditions = []
        if self.draw_chance(0.7):
            prefix_size = self.random.randrange(len(key))
            conditions += [f"{column.name} = {self.generate_parameter(column.type)}" for column in key[:prefix_size]]
            conditions += [self.generate_column_test(column) for column in key[prefix_size:] if self.draw_chance(0.7)]
        if self.draw_chance(0.4):
            conditions.append(self.generate_condition(table.columns, 2))
        self.random.shuffle(conditions)
        return " WHERE " + " AND ".join(conditions) if conditions else ""

    def choose_key(self, table):
        return self.random.choice([*table.keys, self.choose_columns(table, 2)])

    def generate_outputs(self, table):
        if self.draw_chance(0.4):
            return ["*"]
        categories = [column.type.category for column in self.choose_columns(table, 3)]
        return [self.generate_expression(table.columns, category, self.random.randint(0, 2)) for category in categories]

    def generate_returning(self, table):
        return " RETURNING " + ", ".join(self.generate_outputs(table)) if self.draw_chance(0.4) else ""

    def generate_create_table(self):
        types = [self.choose_type("number"), *self.random.choices(TYPES, k=self.random.randint(1, 5))]
        columns = [Column(f"c{index}", sql_type) for index, sql_type in enumerate(types)]
        table = Table(f"{self.prefix}_{len(self.tables)}", columns, [])
        elements = []
        for column in columns:
            element = f"{column.name} {column.type.name}" + (" NOT NULL" if self.draw_chance(0.2) else "")
            if self.draw_chance(0.3):
                element += f" DEFAULT {self.generate_literal(column.type)}"
            elements.append(element)
        if self.draw_chance(0.75):
            table.primary_key = self.choose_columns(table, 3)
            elements.append(f"PRIMARY KEY ({join_names(self.add_key(table, table.primary_key, True))})")
        if self.draw_chance(0.3):
            elements.append(f"UNIQUE ({join_names(self.add_key(table, self.choose_columns(table, 3), True))})")
        if self.draw_chance(0.3):
            elements.append(self.generate_check(table))
        self.tables.append(table)
        return Statement(f"CREATE TABLE {table.name} ({', '.join(elements)})")

    def generate_large_table(self, row_count):
        """Creates and fills a table without constraints, whose indexes span many pages."""
        types = [self.choose_type("number"), *self.random.choices(TYPES, k=3)]
        table = Table(f"{self.prefix}_large", [Column(f"c{index}", item) for index, item in enumerate(types)], [])
        self.tables.append(table)
        elements = ", ".join(f"{column.name} {column.type.name}" for column in table.columns)
        rows = [", ".join(map(self.generate_literal, types)) for _ in range(row_count)]
        texts = [f"CREATE TABLE {table.name} ({elements})", f"INSERT INTO {table.name} VALUES ({'), ('.join(rows)})"]
        for _ in range(2):
            key = self.add_key(table, self.choose_columns(table, 3), False)
            texts.append(f"CREATE INDEX ON {table.name} ({join_names(key)})")
        return Statement("; ".join(texts))

    def generate_check(self, table):
        conditions = [self.generate_condition(table.columns, 1) for _ in range(3)]
        return f"CHECK ({' OR '.join(conditions)})".replace(MARK, "")

    def add_key(self, table, columns, is_unique):
        table.keys.append(columns)
        if is_unique:
            table.unique_keys.append(columns)
        return columns

    def generate_schema_change(self, table):
        index_name = f"{table.name}_i{self.random.randrange(4)}"
        kind = self.random.choice(["index"] * 5 + ["unique", "constraint", "primary", "check", "drop", "truncate"])
        if kind == "drop":
            return Statement(f"DROP INDEX {self.random.choice(['', 'IF EXISTS '])}{index_name}")
        if kind == "truncate":
            return Statement(f"TRUNCATE {table.name}")
        if kind == "check":
            return Statement(f"ALTER TABLE {table.name} ADD {self.generate_check(table)}", has_row_dependent_error=True)
        names = join_names(self.add_key(table, self.choose_columns(table, 3), kind != "index"))
        table.may_have_late_primary_key |= kind == "primary" and not table.primary_key
        text = {
            "index": f"CREATE INDEX {self.random.choice([index_name, ''])} ON {table.name} ({names})",
            "unique": f"CREATE UNIQUE INDEX IF NOT EXISTS {index_name} ON {table.name} ({names})",
            "constraint": f"ALTER TABLE {table.name} ADD UNIQUE ({names})",
            "primary": f"ALTER TABLE {table.name} ADD PRIMARY KEY ({names})",
        }[kind]
        return Statement(text, has_row_dependent_error=kind == "primary")

    def generate_insert(self, table):
        columns = table.columns if self.draw_chance(0.7) else self.choose_columns(table, 6)
        rows = [
            ", ".join("DEFAULT" if self.draw_chance(0.03) else self.generate_parameter(item.type) for item in columns)
            for _ in range(self.random.choice([1, 1, 2, 5]))
        ]
        text = f"INSERT INTO {table.name} AS t ({join_names(columns)}) VALUES ({'), ('.join(rows)})"
        target = f"({join_names(self.random.choice(table.unique_keys or [table.columns[:1]]))})"
        if self.draw_chance(0.4):
            text += f" ON CONFLICT {self.random.choice(['', '', target])} DO NOTHING"
        elif self.draw_chance(0.5):
            visible = [Column(f"{name}.{item.name}", item.type) for name in ("t", "excluded") for item in table.columns]
            assignments = [
                f"{column.name} = {self.generate_expression(visible, column.type.category, 1)}"
                for column in self.choose_columns(table, 2)
            ]
            text += f" ON CONFLICT {target} DO UPDATE SET {', '.join(assignments)}"
            text += f" WHERE {self.generate_condition(visible, 1)}" if self.draw_chance(0.3) else ""
        return Statement(text + self.generate_returning(table), has_row_dependent_error=table.may_have_late_primary_key)

    def generate_update(self, table):
        is_single_row = bool(table.primary_key) and self.draw_chance(0.4)
        assignments = []
        for column in self.choose_columns(table, 2):
            is_unique = any(column in key for key in table.unique_keys)
            if (is_unique and not is_single_row) or self.draw_chance(0.4):
                value = self.random.choice(["DEFAULT"] + [self.generate_parameter(column.type)] * 9)
            else:
                value = self.generate_expression(table.columns, column.type.category, 1)
            assignments.append(f"{column.name} = {value}")
        where = self.generate_where(table, self.choose_key(table))
        if is_single_row:
            tests = [f"{column.name} = {self.generate_parameter(column.type)}" for column in table.primary_key]
            where = " WHERE " + " AND ".join(tests)
        text = f"UPDATE {table.name} SET {', '.join(assignments)}{where}{self.generate_returning(table)}"
        return Statement(text, has_row_dependent_error=True)

    def generate_delete(self, table):
        where = self.generate_where(table, self.choose_key(table)) or " WHERE c0 = 1"
        return Statement(f"DELETE FROM {table.name}{where} AND c0 > 0{self.generate_returning(table)}")

    def generate_select(self, table):
        distinct = "DISTINCT " if self.draw_chance(0.15) else ""
        text = f"SELECT {distinct}{', '.join(self.generate_outputs(table))} FROM {table.name}"
        text += self.generate_where(table, self.choose_key(table))
        return Statement(text + (" FOR UPDATE" if self.draw_chance(0.1) else ""), has_ties=bool(distinct))

    def generate_ordered_select(self, table):
        """Selects only the sort keys, so that ties do not matter."""
        key = self.choose_key(table)
        first_column = self.random.randrange(len(key)) if self.draw_chance(0.3) else 0
        items = [column.name for column in key[first_column:]]
        items += [column.name for column in table.primary_key if self.draw_chance(0.5)]
        if self.draw_chance(0.2):
            items.append(self.generate_expression(table.columns, self.random.choice(key).type.category, 1))
        directions = ["", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
        direction = self.random.choice(directions)
        order = [
            str(position + 1) + (self.random.choice(directions) if self.draw_chance(0.15) else direction)
            for position in range(len(items))
        ]
        text = f"SELECT {'DISTINCT ' if self.draw_chance(0.15) else ''}{', '.join(items)} FROM {table.name}"
        text += f"{self.generate_where(table, key)} ORDER BY {', '.join(order)}"
        text += f" LIMIT {MARK}{self.random.randrange(8)}{MARK}" if self.draw_chance(0.7) else ""
        text += f" OFFSET {MARK}{self.random.randrange(4)}{MARK}" if self.draw_chance(0.2) else ""
        return Statement(text + (" FOR UPDATE" if self.draw_chance(0.1) else ""), is_ordered=True, has_ties=True)

    def generate_aggregate(self, table):
        key = self.choose_key(table)
        calls = []
        for column in self.random.choices([*key, self.random.choice(table.columns)], k=self.random.randint(1, 2)):
            argument = self.generate_expression([column], column.type.category, 1)
            name = self.random.choice(["min", "max", "count", "sum" if column.type.category == "number" else "max"])
            forms = [f"{name}({column.name})"] * 4 + [f"{name}({argument})", f"{name}(DISTINCT {argument})"]
            calls.append(self.random.choice([*forms, "count(*)", "count(*) + 1"]))
        return Statement(f"SELECT {', '.join(calls)} FROM {table.name}{self.generate_where(table, key)}", has_ties=True)

    def generate_unchecked_expression(self, table):
        """Mixes any two types in one operation, which often fails."""
        operands = []
        types = self.random.choices(TYPES, k=2)
        has_time = any(sql_type.category == "time" for sql_type in types)
        for sql_type in types:
            literal = self.generate_literal(sql_type)
            if sql_type.category == "number" and self.draw_chance(0.3):
                literal = self.random.choice(BOUNDARY_NUMBERS)
            # Hexad reads only ISO 8601, and gives other text 22007, where PostgreSQL may give 22008.
            is_typed = self.draw_chance(0.8) or "infinity" in literal or has_time
            operands.append(f"({literal})::{sql_type.name}" if is_typed else literal)
        left, right = operands
        operators = ["*", "/", "%", "=", "<", "AND"]
        # With these types, PostgreSQL may choose an operator of type interval or jsonb.
        if not any(sql_type.category == "string" or "timestamp" in sql_type.name for sql_type in types):
            operators += ["+", "-"]
        forms = [f"{left} {operator} {right}" for operator in operators]
        target = self.random.choice(TYPES)
        if target.category != "time" or types[0].category == "time":
            forms += [f"({left})::{target.name}"] * 4
        forms += [f"coalesce({left}, {right})", f"{left} IN ({right}, {right})", f"CASE WHEN {left} THEN {right} END"]
        return Statement(f"SELECT {self.random.choice(forms)}")

    def generate_copy(self, table):
        options = self.random.choice(["", " (FORMAT csv)", " WITH CSV HEADER", " WITH DELIMITER '|' NULL 'nil'"])
        if self.draw_chance(0.5):
            return Statement(f"COPY {table.name} TO STDOUT{options}")
        rows = [
            ",".join('"' + self.random.choice(column.type.values).replace('"', '""') + '"' for column in table.columns)
            for _ in range(self.random.randint(0, 3))
        ]
        data = "".join(row + "\n" for row in rows)
        return Statement(f"COPY {table.name} FROM STDIN (FORMAT csv)", has_row_dependent_error=True, copy_data=data)

    def generate_session_command(self, table):
        savepoint = f"s{self.random.randrange(2)}"
        commands = ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "START TRANSACTION READ ONLY", "COMMIT", "END"]
        commands += ["ROLLBACK", "COMMIT AND CHAIN", f"RELEASE {savepoint}", "SHOW TimeZone", "RESET TimeZone"]
        commands += ["BEGIN", f"SAVEPOINT {savepoint}", f"SAVEPOINT {savepoint}", f"ROLLBACK TO {savepoint}"]
        commands += [f"SET {scope} TimeZone = 'America/New_York'" for scope in ("", "LOCAL")]
        commands += ["SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SHOW transaction_isolation"]
        return Statement(self.random.choice(commands))

    def generate_recovery(self):
        """Returns a statement for a failed transaction block."""
        return Statement(self.random.choice(["ROLLBACK", "COMMIT", "ROLLBACK TO s0", "ROLLBACK TO s1", "SELECT 1"]))

    def generate_statement(self):
        if self.repeatable_statements and self.draw_chance(0.08):
            return self.random.choice(self.repeatable_statements)
        weights = {
            self.generate_insert: 30,
            self.generate_update: 10,
            self.generate_delete: 2,
            self.generate_select: 12,
            self.generate_ordered_select: 12,
            self.generate_aggregate: 8,
            self.generate_unchecked_expression: 8,
            self.generate_copy: 3,
            self.generate_schema_change: 3,
            self.generate_session_command: 8,
        }
        generate = self.random.choices(list(weights), list(weights.values()))[0]
        statement = generate(self.random.choice(self.tables))
        if statement.marked_text.startswith(("SELECT", "DELETE")):
            self.repeatable_statements.append(statement)
        return statement
