"""Compares random regular expressions with PostgreSQL's: their validity, their matches and their groups.

HEXAD_REGEX_SEEDS=FIRST:COUNT chooses the seeds.
"""

import os
import random

import pytest

from sql_client import SqlClient, create_reference_database

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_REGEX_SEEDS", "1:3").split(":"))
PATTERNS_PER_SEED = 1000
TEXTS_PER_PATTERN = 12
# U+212A and U+017F are K and S by Unicode's case folding.
RARE_CHARACTERS = "AkKsS1_ -]{,\n\v\x7f\x85é€\u212a\u017f"
ATOMS = ["a"] * 8 + ["b"] * 5 + [".", ".", "[ab]", "[^a]", "k", "S", "é", "1", " ", r"\w", r"\W", r"\d", r"\S", r"\s",
                                 "[a-z]", r"[^\W1]", "[]-]", r"\{", "[Kk]"]
CLASSES = "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit".split()
CONSTRAINTS = ["^", "$", r"\y", r"\Y", r"\A", r"\Z"]
QUANTIFIERS = [""] * 10 + ["*", "*", "+", "+", "?", "?", "{2}", "{02}", "{0}", "{1}", "{0,2}", "{1,3}", "{2,}", "{0,}"]
SYNTAX_FRAGMENTS = [*"ab-^]][[(){},|*+?\\09", "[:alpha:]", "[:", r"\d", "{256}", "{2,1}", "{1"]
QUERY = ("SELECT t, t ~ {pattern}, substring(t FROM {pattern}), regexp_match(t, {pattern}, {flags}), "
         r"regexp_replace(t, {pattern}, '<\1|\2|\&>', {flags} || 'g'), regexp_split_to_array(t, {pattern}, {flags}) "
         "FROM unnest(ARRAY[{texts}]) t")


class RegexGenerator(random.Random):
    def generate_item(self, depth):
        if self.random() < 0.07:
            return self.choice(CONSTRAINTS)
        if depth > 0 and self.random() < 0.5:
            atom = self.choice(["(", "(", "(?:"]) + self.generate_alternation(depth - 1) + ")"
        elif self.random() < 0.05:
            atom = f"[{self.choice(['', '^'])}[:{self.choice(CLASSES)}:]]"
        else:
            atom = self.choice(ATOMS)
        return atom + self.choice(QUANTIFIERS)

    def generate_alternation(self, depth):
        return "|".join("".join(self.generate_item(depth) for _ in range(self.choice([0, 1, 1, 1, 2, 2, 2, 3, 4])))
                        for _ in range(self.choice([1, 1, 1, 2, 3])))

    def generate_pattern(self):
        if self.random() < 0.25:
            return "".join(self.choices(SYNTAX_FRAGMENTS, k=self.randint(1, 7)))
        return self.generate_alternation(self.randint(1, 2))

    def generate_text(self):
        length = self.randint(0, 7)
        return "".join(self.choice("aab" if self.random() < 0.75 else RARE_CHARACTERS) for _ in range(length))

    def generate_query(self):
        pattern = self.generate_pattern()
        flags = "i" if pattern.isascii() and self.random() < 0.3 else ""
        texts = ", ".join(f"'{self.generate_text()}'" for _ in range(TEXTS_PER_PATTERN))
        return QUERY.format(pattern=f"'{pattern}'", flags=f"'{flags}'", texts=texts)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_random_patterns_match_postgres(cluster, postgres, seed):
    generator = RegexGenerator(seed)
    success_count = 0
    with SqlClient(cluster.dsn) as hexad, SqlClient(create_reference_database(postgres.dsn)) as reference:
        for _ in range(PATTERNS_PER_SEED):
            query = generator.generate_query()
            actual = hexad.execute_query(query)
            if actual.sql_state == "0A000":
                continue
            expected = reference.execute_query(query)
            assert actual.sql_state == expected.sql_state, query
            for actual_row, expected_row in zip(actual.rows, expected.rows, strict=True):
                assert actual_row == expected_row, query
            success_count += actual.sql_state is None
    assert success_count > PATTERNS_PER_SEED * 0.7
