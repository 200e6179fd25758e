"""Generates random queries over several tables: joins, subqueries, grouping, set operations, CTEs and windows.

A result never depends on the order in which rows are visited, and no expression can fail. All values are small and many
are NULL, so that keys often match.
"""

import dataclasses
import random

from sql_generator import MARK, Statement

INTEGER, TEXT = "integer", "text"
LITERALS = {INTEGER: ["0", "1", "2", "3", "4", "5", "7"], TEXT: ["''", "'a'", "'b'", "'ab'", "'B'", "'é'"]}
COLUMNS = {"id": INTEGER, "a": INTEGER, "b": INTEGER, "s": TEXT}
COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", ">="]
FRAMES = [
    "", "", "ROWS UNBOUNDED PRECEDING", "ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING",
    "ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING", "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
    "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", "RANGE CURRENT ROW",
    "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
]


@dataclasses.dataclass(frozen=True)
class Column:
    text: str
    category: str


class QueryGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.table_names = [f"q{seed}_{index}" for index in range(3)]
        # The name and the column categories of each CTE that is in scope.
        self.ctes = []
        self.name_count = 0

    def draw_chance(self, probability):
        return self.random.random() < probability

    def generate_name(self):
        self.name_count += 1
        return f"r{self.name_count}"

    def generate_literal(self, category):
        return "NULL" if self.draw_chance(0.2) else self.random.choice(LITERALS[category])

    def choose_categories(self):
        return self.random.choices([INTEGER, INTEGER, TEXT], k=self.random.randint(1, 3))

    def generate_schema(self):
        statements = []
        for name in self.table_names:
            types = self.random.choices(["smallint", "int", "bigint"], k=3)
            key = self.random.choice([" PRIMARY KEY", " PRIMARY KEY", " UNIQUE", ""])
            text_type = self.random.choice(["text", "varchar"])
            statements.append(f"CREATE TABLE {name} (id {types[0]}{key}, a {types[1]}, b {types[2]}, s {text_type})")
            for columns in self.random.sample(["a", "b", "s", "a, b", "b, id"], self.random.randint(0, 2)):
                statements.append(f"CREATE INDEX ON {name} ({columns})")
            rows = [f"({row_id}, {', '.join(map(self.generate_literal, [INTEGER, INTEGER, TEXT]))})"
                    for row_id in self.random.sample(range(12), self.random.choice([1, 5, 9, 12]))]
            statements.append(f"INSERT INTO {name} VALUES {', '.join(rows)}")
        return statements

    def choose_value(self, columns, category):
        matches = [column.text for column in columns if column.category == category]
        if matches and self.draw_chance(0.85):
            return self.random.choice(matches)
        return f"({MARK}{self.generate_literal(category)}{MARK})::{category}"

    def generate_expression(self, columns, category, depth):
        if depth <= 0 or self.draw_chance(0.6):
            return self.choose_value(columns, category)
        if self.draw_chance(0.3):
            select = self.generate_select(columns, [category], depth - 1)
            return f"(SELECT {self.random.choice(['min', 'max'])}(c0) FROM ({select}) x)" if self.draw_chance(0.5) \
                else f"(SELECT * FROM ({select}) x ORDER BY 1 LIMIT 1)"
        left, right = (self.generate_expression(columns, category, depth - 1) for _ in range(2))
        if self.draw_chance(0.2):
            return f"CASE WHEN {self.generate_condition(columns, depth - 1)} THEN {left} ELSE {right} END"
        forms = [f"coalesce({left}, {right})", f"nullif({left}, {right})", f"greatest({left}, {right})"]
        if category == INTEGER:
            return self.random.choice([*forms, f"({left} + {right})", f"({left} % 3)", f"abs({left} - {right})"])
        return self.random.choice([*forms, f"({left} || {right})", f"upper({left})"])

    def generate_condition(self, columns, depth):
        category = self.random.choice([INTEGER, INTEGER, INTEGER, TEXT])
        left = self.generate_expression(columns, category, depth - 1)
        negation = self.random.choice(["", "NOT "])
        if depth > 0 and self.draw_chance(0.25):
            return self.generate_subquery_test(columns, left, category, depth - 1)
        if depth > 0 and self.draw_chance(0.3):
            parts = [self.generate_condition(columns, depth - 1) for _ in range(2)]
            return f"({self.random.choice([' AND ', ' AND ', ' OR ']).join(parts)})"
        right, other = (self.choose_value(columns, category) for _ in range(2))
        comparison = self.random.choice(COMPARISONS)
        return self.random.choice([
            f"{left} {comparison} {right}", f"{left} {comparison} {right}", f"{left} IS {negation}NULL",
            f"{left} IS {negation}DISTINCT FROM {right}", f"{left} {negation}IN ({right}, {other})",
            f"{left} {comparison} {self.random.choice(['ANY', 'ALL'])} (ARRAY[{right}, {other}])",
            f"(({left}, {other}) {comparison} ({right}, {self.choose_value(columns, category)}))",
        ])

    def generate_subquery_test(self, columns, left, category, depth):
        outer_columns = columns if self.draw_chance(0.6) else []
        negation = self.random.choice(["", "", "NOT "])
        if self.draw_chance(0.15):
            select = self.generate_select(outer_columns, [category, INTEGER], depth)
            return f"({left}, {self.choose_value(columns, INTEGER)}) {negation}IN ({select})"
        select = self.generate_select(outer_columns, [category], depth)
        quantifier = f"{self.random.choice(COMPARISONS)} {self.random.choice(['ANY', 'ALL'])}"
        return self.random.choice([f"{negation}EXISTS ({select})", f"{left} {negation}IN ({select})",
                                   f"{left} {quantifier} ({select})"])

    def generate_source(self, outer_columns, lateral_columns, depth):
        """Returns an item of FROM and its columns."""
        alias = self.generate_name()
        form = self.random.random() if depth > 0 else self.random.uniform(0.2, 1)
        categories = self.choose_categories()
        if form < 0.2:
            is_lateral = lateral_columns and self.draw_chance(0.5)
            select = self.generate_select(outer_columns + lateral_columns * bool(is_lateral), categories, depth - 1)
            text = f"{'LATERAL ' if is_lateral else ''}({select})"
        elif form < 0.26:
            rows = [", ".join(self.choose_value(outer_columns, category) for category in categories) for _ in range(3)]
            text = f"(VALUES ({'), ('.join(rows)}))"
        elif form < 0.32:
            bound = self.choose_value(outer_columns + lateral_columns, INTEGER)
            text = self.random.choice([f"generate_series(1, {bound} % 4 + 1)", f"unnest(ARRAY[{bound}, 2, NULL])"])
            text, categories = f"{text} WITH ORDINALITY", [INTEGER, INTEGER]
        elif form < 0.6 and self.ctes:
            text, categories = self.random.choice(self.ctes)
        else:
            columns = [Column(f"{alias}.{name}", category) for name, category in COLUMNS.items()]
            return f"{self.random.choice(self.table_names)} {alias}", columns
        names = [f"c{index}" for index in range(len(categories))]
        return f"{text} {alias} ({', '.join(names)})", [Column(f"{alias}.{n}", c) for n, c in zip(names, categories)]

    def generate_equality(self, left_columns, right_columns):
        return f"{self.choose_value(left_columns, INTEGER)} = {self.choose_value(right_columns, INTEGER)}"

    def generate_join(self, outer_columns, source_count, depth):
        """Returns a tree of joins and its columns."""
        if source_count == 1:
            return self.generate_source(outer_columns, [], depth)
        if self.draw_chance(0.08):
            left, right, alias = *self.random.choices(self.table_names, k=2), self.generate_name()
            kind = self.random.choice(["", "LEFT ", "RIGHT ", "FULL "])
            columns = [Column(f"{alias}.{name}", COLUMNS[name]) for name in ("id", "a", "b")]
            return f"({left} l {kind}JOIN (SELECT a, b FROM {right}) r USING (a, b)) {alias}", columns
        right_count = 2 if source_count > 2 and self.draw_chance(0.3) else 1
        left, left_columns = self.generate_join(outer_columns, source_count - right_count, depth)
        kind = self.random.choice(["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"])
        if right_count > 1:
            right, right_columns = self.generate_join(outer_columns, right_count, depth)
        else:
            lateral_columns = left_columns if kind in ("INNER", "LEFT") else []
            right, right_columns = self.generate_source(outer_columns, lateral_columns, depth)
        columns = left_columns + right_columns
        conditions = [self.generate_equality(left_columns, right_columns)] if self.draw_chance(0.85) else []
        if kind == "FULL":
            # PostgreSQL needs an equality of two columns here.
            first = [column.text if column.category == INTEGER else f"length({column.text})"
                     for column in (left_columns[0], right_columns[0])]
            conditions = [" = ".join(first)]
        if not conditions or self.draw_chance(0.3):
            conditions.append(self.generate_condition(columns + outer_columns, depth - 1))
        return f"({left} {kind} JOIN {right} ON {' AND '.join(conditions)})", columns

    def generate_from(self, outer_columns, depth):
        """Returns FROM and WHERE, and the columns."""
        source_count = self.random.choice([1, 1, 2, 2, 3, 4] if depth > 1 else [1, 1, 2])
        text, columns = self.generate_join(outer_columns, source_count, depth)
        conditions = []
        if self.draw_chance(0.15):
            other, other_columns = self.generate_source(outer_columns, columns, depth)
            conditions.append(self.generate_equality(columns, other_columns))
            text, columns = f"{text}, {other}", columns + other_columns
        if outer_columns and self.draw_chance(0.6):
            conditions.append(self.generate_equality(columns, outer_columns))
        if self.draw_chance(0.5):
            conditions.append(self.generate_condition(columns + outer_columns[:2], depth))
        return f"FROM {text}{' WHERE ' if conditions else ''}{' AND '.join(conditions)}", columns

    def generate_aggregate(self, columns, category):
        # An aggregate without a column of its own query would belong to an outer one.
        column = self.random.choice(columns)
        if column.category == category:
            argument = column.text
        else:
            argument = f"length({column.text})" if category == INTEGER else f"{column.text}::text"
        distinct = self.random.choice(["", "", "DISTINCT "])
        forms = [f"min({argument})", f"max({argument})"]
        if category == INTEGER:
            forms += ["count(*)", f"count({distinct}{argument})", f"sum({distinct}({argument} % 100)::int)"]
        else:
            forms += [f"string_agg({argument}, ',' ORDER BY {argument} DESC)"]
        has_filter = self.draw_chance(0.2)
        return self.random.choice(forms) + (f" FILTER (WHERE {self.generate_condition(columns, 0)})" * has_filter)

    def generate_window_call(self, columns, category):
        """A function that depends on the order of peers gets an order by all columns."""
        keys = [self.random.choice(columns).text for _ in range(3)]
        partition = f"PARTITION BY {keys[0]} " * self.draw_chance(0.7)
        order = f"ORDER BY {keys[1]} {self.random.choice(['', 'DESC', 'NULLS FIRST'])}"
        value = self.choose_value(columns, category)
        frame = self.random.choice(FRAMES)
        forms = [f"max({value})", f"min({value}) FILTER (WHERE {keys[2]} IS NOT NULL)"]
        if category == INTEGER:
            forms += ["count(*)", f"sum(({value} % 100)::int)", "rank()", "dense_rank()"]
        if "ROWS" in frame or self.draw_chance(0.4):
            order += "".join(f", {key}" for key in [keys[2], *(column.text for column in columns)])
            forms += [f"lag({value})", f"lead({value}, 2, {value})", f"first_value({value})", f"last_value({value})",
                      f"nth_value({value}, 2)", *["row_number()", "ntile(3)"] * (category == INTEGER)]
        return f"{self.random.choice(forms)} OVER ({partition}{order} {frame})"

    def generate_block(self, outer_columns, categories, depth):
        source, columns = self.generate_from(outer_columns, depth)
        suffix = ""
        if self.draw_chance(0.3):
            keys = self.random.sample(columns, min(len(columns), self.random.randint(0, 2)))
            keys = [Column(f"({key.text} % 2)", INTEGER) if key.category == INTEGER and self.draw_chance(0.2) else key
                    for key in keys]
            aggregates = [Column(self.generate_aggregate(columns, category), category) for category in categories]
            outputs = [self.choose_value(keys + [aggregate], aggregate.category) for aggregate in aggregates]
            suffix = f" GROUP BY {', '.join(key.text for key in keys) or '()'}"
            suffix += f" HAVING {self.generate_condition(keys + aggregates, 0)}" * self.draw_chance(0.3)
        else:
            outputs = [self.generate_expression(columns + outer_columns[:1], category, depth)
                       for category in categories]
            if self.draw_chance(0.15):
                outputs[0] = self.generate_window_call(columns, categories[0])
        prefix = self.random.choice([*[""] * 8, "DISTINCT ", "DISTINCT ON (1) "])
        if prefix.startswith("DISTINCT ON"):
            suffix += self.generate_order(categories)
        targets = ", ".join(f"{output} AS c{index}" for index, output in enumerate(outputs))
        return f"SELECT {prefix}{targets} {source}{suffix}"

    def generate_order(self, categories):
        directions = ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
        return " ORDER BY " + ", ".join(f"{n + 1}{self.random.choice(directions)}" for n in range(len(categories)))

    def generate_cte(self, outer_columns, depth):
        name, categories = self.generate_name(), self.choose_categories()
        if self.draw_chance(0.3):
            table = self.random.choice(self.table_names)
            select = (f"SELECT ({self.choose_value(outer_columns, INTEGER)})::bigint, 0 UNION "
                      f"{self.random.choice(['', 'ALL'])} SELECT t.b::bigint, n + 1 FROM {name} JOIN {table} t "
                      f"ON t.{self.random.choice(['id', 'a'])} = k WHERE n < 2")
            text, categories = f"RECURSIVE {name} (k, n) AS ({select})", [INTEGER, INTEGER]
        else:
            option = self.random.choice(["", "MATERIALIZED "])
            text = f"{name} AS {option}({self.generate_select(outer_columns, categories, depth)})"
        self.ctes.append((name, categories))
        return f"WITH {text} "

    def generate_select(self, outer_columns, categories, depth):
        cte_count = len(self.ctes)
        prefix = self.generate_cte(outer_columns, depth - 1) if depth > 0 and self.draw_chance(0.2) else ""
        text = self.generate_block(outer_columns, categories, depth)
        if depth > 0 and self.draw_chance(0.15):
            operator = self.random.choice(["UNION", "INTERSECT", "EXCEPT"]) + self.random.choice(["", " ALL"])
            text = f"({text}) {operator} ({self.generate_block(outer_columns, categories, depth - 1)})"
        if self.draw_chance(0.25) and "DISTINCT ON" not in text:
            text += self.generate_order(categories) + self.random.choice(
                [" LIMIT 1", " LIMIT 3", " LIMIT 4 OFFSET 2", " OFFSET 1", " LIMIT 0", " FETCH FIRST 2 ROWS WITH TIES"])
        del self.ctes[cte_count:]
        return prefix + text

    def generate_write(self):
        table = self.random.choice(self.table_names)
        columns = [Column(f"t.{name}", category) for name, category in COLUMNS.items()]
        condition = self.generate_condition(columns, 2)
        source, source_columns = self.generate_source([], [], 1)
        join = f"{source} WHERE {self.generate_equality(columns, source_columns)} AND {condition}"
        value = f"({self.generate_expression(columns, INTEGER, 2)}) % 8"
        changes = self.generate_select([], [INTEGER, INTEGER], 1)
        new_rows = f"SELECT c0 % 12 AS k, min(c1) % 8 AS v FROM ({changes}) x WHERE c0 >= 0 GROUP BY 1"
        return self.random.choice([
            f"UPDATE {table} t SET a = {value} WHERE {condition} RETURNING t.*",
            f"UPDATE {table} t SET b = {value} FROM {join} RETURNING t.id, t.b",
            f"UPDATE {table} t SET a = x.v, b = t.a FROM ({new_rows}) x WHERE x.k = t.id RETURNING *",
            f"DELETE FROM {table} t USING {join} RETURNING t.*, {value}",
            f"DELETE FROM {table} t WHERE id IN (SELECT id FROM {table} t WHERE {condition} ORDER BY id LIMIT 2)",
            f"INSERT INTO {table} (id, a) SELECT * FROM ({new_rows}) x WHERE k NOT IN (SELECT id FROM {table})",
            f"WITH d AS (DELETE FROM {table} t WHERE {condition} RETURNING *), "
            f"i AS (INSERT INTO {table} SELECT id + 100, b, a, s FROM d RETURNING id) "
            f"SELECT (SELECT count(*) FROM {table}), i.id, d.s FROM i JOIN d ON i.id = d.id + 100",
        ])

    def generate_query(self):
        categories = self.choose_categories()
        text = self.generate_select([], categories, self.random.choice([1, 2, 2, 3]))
        if self.draw_chance(0.3):
            return Statement(f"SELECT * FROM ({text}) x{self.generate_order(categories)}", is_ordered=True)
        return Statement(text)
