#include "sql/parser/parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/strings/str_replace.h"
#include "sql/parser/query_shape.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

std::string RepeatText(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

struct NestingPattern {
  std::string_view head;
  std::string_view opening;
  std::string_view middle;
  std::string_view closing;

  [[nodiscard]] std::string BuildQuery(size_t depth) const {
    return fmt::format("{}{}{}{}", head, RepeatText(opening, depth), middle, RepeatText(closing, depth));
  }
};

constexpr auto kNestingPatterns = std::to_array<NestingPattern>({
    {"SELECT ", "1+", "1", ""},
    {"SELECT ", "(1+", "1", ")"},
    {"SELECT ", "(", "1", "+1+1+1)"},
    {"SELECT ", "NOT ", "true", ""},
    {"SELECT ", "+ ", "1", ""},
    {"SELECT ", "", "1", "::int"},
    {"SELECT ", "", "1", "::text||'a'"},
    {"SELECT ", "", "'a'", "||coalesce('b')"},
    {"SELECT ", "", "1", "+(1)"},
    {"SELECT ", "+-", "1", ""},
    {"SELECT ", "true=NOT ", "true", ""},
    {"SELECT ", "||NOT ", "true", ""},
    {"SELECT ", "", "1", " OPERATOR(pg_catalog.+) (1)"},
    {"SELECT ", "", "true", " IN (true)"},
    {"SELECT ", "(", "a", ").b[1]"},
    {"SELECT ", "1+CASE WHEN true THEN ", "1", " END"},
    {"SELECT t.*", "", "", " UNION SELECT t.*"},
    {"SELECT ", "", "1", " ISNULL"},
    {"SELECT ", "coalesce(1, ", "1", ")"},
    {"SELECT ", "(true AND ", "true", " OR false)"},
    {"SELECT ", "CASE WHEN true AND true THEN ", "1", " END"},
    {"SELECT ", "", "true", " BETWEEN false AND true IS NULL"},
    {"SELECT ", "(SELECT ", "1", ")"},
    {"SELECT ", "ARRAY[1, ", "1", "]"},
    {"SELECT ", "", "1", "+t.and"},
    {"SELECT ", "", "1, 2", " UNION SELECT 1, 2"},
    {"SELECT ", "", "1, 1 case", " UNION SELECT 1 end, 2 case"},
    {"SELECT 1 FROM t", "", "", " JOIN t ON true AND true"},
    {"SELECT E'a'\n'\\'' ", "", "", "|| 'b' "},
    {"SELECT $a$ ' $a$ /* /* ' */ ' */ ", "", "", "|| 'b' "},
});

TEST(ParserTest, EveryKindOfNestingIsRefusedBeforeTheStackOverflows) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    for (const NestingPattern& pattern : kNestingPatterns) {
      SCOPED_TRACE(pattern.BuildQuery(2));
      EXPECT_THAT(client.Query(pattern.BuildQuery(2)), testing::Not(testing::AnyOf("54001", "42601")));
      EXPECT_EQ(client.Query(pattern.BuildQuery(20'000)), "54001");
      // Bisection runs the deepest query that is accepted.
      for (size_t accepted = 2, refused = kMaxQueryDepth + 1; accepted + 1 < refused;) {
        const size_t depth = (accepted + refused) / 2;
        (client.Query(pattern.BuildQuery(depth)) == "54001" ? refused : accepted) = depth;
      }
    }
  });
}

// The recursive productions of PostgreSQL's grammar. Each @ in an opening precedes the nested expression.
constexpr auto kRecursiveProductions = std::to_array<NestingPattern>({
    {"SELECT ", "(@", "true", ")"},
    {"SELECT ", "CASE WHEN @", "true", " THEN true END"},
    {"SELECT ", "CASE WHEN true THEN true WHEN true THEN @", "true", " END"},
    {"SELECT ", "CASE @", "true", " WHEN true THEN true END"},
    {"SELECT ", "coalesce(NULL, @", "true", ")"},
    {"SELECT ", "true NOT IN (false, false, @", "true", ")"},
    {"SELECT ", "true NOT BETWEEN false AND (@", "true", ")"},
    {"SELECT ", "CAST(@", "true", " AS boolean)"},
    {"SELECT ", "(1, @", "true", ")"},
    {"SELECT ", "ARRAY[1, @", "true", "]"},
    {"SELECT ", "a[@", "true", "]"},
    {"SELECT ", "1::other(1, @", "true", ")"},
    {"SELECT ", "f(a => @", "true", ")"},
    {"SELECT ", "f(1 ORDER BY 1, @", "true", ")"},
    {"SELECT ", "f() FILTER (WHERE @", "true", ")"},
    {"SELECT ", "f() OVER (ORDER BY 1, @", "true", ")"},
    {"SELECT ", "xmlelement(NAME a, xmlattributes(1, @", "true", "))"},
    {"SELECT ", "(SELECT @", "true", ")"},
    {"SELECT ", "EXISTS (SELECT 1, @", "true", ")"},
    {"SELECT ", "(SELECT 1 ORDER BY 1, @", "NOT true", ")"},
    {"SELECT ", "(SELECT 1 GROUP BY ROLLUP (1, @", "true", "))"},
    {"SELECT ", "(SELECT 1 WINDOW a AS (), b AS (ORDER BY 1, @", "true", "))"},
    {"SELECT ", "EXISTS (VALUES (1, true), (1, @", "true", "))"},
    {"SELECT ", "(SELECT FROM t, f(1, @", "true", "))"},
    {"SELECT ", "(SELECT FROM t, t TABLESAMPLE f(1, @", "true", "))"},
    {"SELECT ", "(SELECT FROM t JOIN t ON @", "true", ")"},
    {"SELECT ", "(WITH a AS (SELECT), b AS (UPDATE t SET a = 1, b = @", "true", ") SELECT)"},
    {"SELECT ", "(WITH a AS (INSERT INTO t VALUES (1) ON CONFLICT (a, (@", "true", ")) DO NOTHING) SELECT)"},
    {"SELECT ", "(WITH a AS (MERGE INTO t USING t ON true WHEN MATCHED AND @", "true", " THEN DELETE) SELECT)"},
    {"SELECT FROM ", "t, (SELECT FROM ", "t", ") a"},
    {"SELECT 1 GROUP BY ", "GROUPING SETS (1, ", "1", ")"},
    {"SELECT ARRAY", "[[1], ", "[1]", "]"},
    {"", "CREATE FUNCTION f() BEGIN ATOMIC SELECT 1; ", "SELECT 1", "; END"},
    {"CREATE TABLE u (a boolean CHECK (", "(@", "a", ")"},
});

TEST(ParserTest, DeepestAcceptedQueryOfEachProductionFitsTheStack) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    for (NestingPattern pattern : kRecursiveProductions) {
      const std::string_view marked_opening = pattern.opening;
      const std::string_view tail =
          pattern.head.starts_with("CREATE") ? ")); INSERT INTO u VALUES (true); ROLLBACK" : "";
      for (const char* operators : {"", "now() IS NULL OR true AND ", "now() IS NULL OR true AND NOT "}) {
        const std::string opening = absl::StrReplaceAll(std::string(marked_opening), {{"@", operators}});
        pattern.opening = opening;
        SCOPED_TRACE(pattern.BuildQuery(2));
        const auto run_query = [&](size_t depth) { return client.Query(pattern.BuildQuery(depth).append(tail)); };
        EXPECT_THAT(run_query(1), testing::Not(testing::AnyOf("54001", "42601")));
        EXPECT_EQ(run_query(kMaxQueryDepth + 1), "54001");
        for (size_t accepted = 1, refused = kMaxQueryDepth + 1; accepted + 1 < refused;) {
          const size_t depth = (accepted + refused) / 2;
          (run_query(depth) == "54001" ? refused : accepted) = depth;
        }
      }
    }
  });
}

TEST(ParserTest, SupportedExpressionsNestUpToTheLimit) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    const NestingPattern pattern{"SELECT ", "(false OR true AND ", "true", ")"};
    EXPECT_EQ(client.Query(pattern.BuildQuery(kMaxQueryDepth / 2)), "t");
    EXPECT_EQ(client.Query(pattern.BuildQuery(kMaxQueryDepth / 2 + 1)), "54001");
    EXPECT_EQ(client.Query("SELECT " + RepeatText("1+", kMaxQueryDepth - 1) + "1"), std::to_string(kMaxQueryDepth));
  });
}

TEST(ParserTest, ChainCountsOneLevelForEachOperator) {
  RunWithServer([](TestServer& server) {
    constexpr size_t kOperatorCount = kMaxQueryDepth - 10;
    TestClient client(server);
    client.Query("CREATE TABLE t (n int, v text); INSERT INTO t VALUES (1, '1')");
    const auto run_chain = [&](std::string_view first, std::string_view term, size_t term_count) {
      return client.Query(fmt::format("SELECT {}{} FROM t", first, RepeatText(term, term_count)));
    };
    for (const char* term : {"+n", " + t.n", R"(+"n")", "+(n)", "+coalesce(n, 0)"}) {
      EXPECT_EQ(run_chain("0", term, kOperatorCount), std::to_string(kOperatorCount)) << term;
    }
    EXPECT_EQ(run_chain("''", "||v", kOperatorCount), std::string(kOperatorCount, '1'));
    EXPECT_EQ(run_chain("''", " || n::text", kOperatorCount / 2), std::string(kOperatorCount / 2, '1'));
    // Subscripts are a flat list.
    EXPECT_EQ(run_chain("(n)", "[1]", 100'000), "0A000");
    EXPECT_EQ(run_chain("(n)", ".a", 100'000), "54001");
  });
}

TEST(ParserTest, AssignmentToColumnListIsRefusedBeforeItsValueIsRepeated) {
  for (const char* assignments : {"(a, b)", "c = 1, /**/ (a, b.case, c[1]) "}) {
    EXPECT_THROW(ComputeQueryShape(fmt::format("UPDATE t SET {}= (SELECT 1, 2)", assignments)), Error) << assignments;
  }
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    const NestingPattern pattern{"", "UPDATE t SET (a, b) = (WITH w AS (", "SELECT", ") SELECT)"};
    EXPECT_EQ(client.Query(pattern.BuildQuery(12)), "0A000");
    EXPECT_EQ(client.Query("SELECT 1, (coalesce(1, 2)) = 1, 1 IN (1, 2) = true, 1::numeric(2, 1) = 1"), "1,t,t,t");
  });
}

TEST(ParserTest, OnlyTreesWithAConstantForEachLiteralAreShared) {
  RunWithServer([](TestServer&) {
    Parser parser(size_t{1} << 20);
    const auto is_shared = [&parser](std::string_view query) {
      const auto first_statements = parser.ParseQuery(query);
      return &first_statements[0]->GetRoot() == &parser.ParseQuery(query)[0]->GetRoot();
    };
    EXPECT_TRUE(is_shared("SELECT -(1), 'a'::char, 2::numeric(3, 1), date '2024-01-01', true, NULL, 4 LIMIT ALL"));
    EXPECT_TRUE(is_shared("BEGIN READ WRITE; INSERT INTO t VALUES (1, 'a'), (2, 'b'); COMMIT"));
    for (const char* query :
         {"SELECT CURRENT_TIMESTAMP(1), 2", "UPDATE t SET a = LOCALTIMESTAMP(1)", "SELECT 1::float(2)",
          "SELECT 1::int[2]", "SELECT extract(year FROM '2024-01-01')", "COMMIT PREPARED 'a'"}) {
      EXPECT_FALSE(is_shared(query)) << query;
    }
  });
}

TEST(ParserTest, LongFlatListsAreAccepted) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    EXPECT_EQ(client.Query("SELECT 1 = 2" + RepeatText(" OR 1 = 2 AND true", 2000)), "f");
    EXPECT_EQ(client.Query("SELECT 1 IN (" + RepeatText("2, ", 5000) + "1)"), "t");
    EXPECT_EQ(client.Query("SELECT CASE 1" + RepeatText(" WHEN 2 THEN 3", 1000) + " ELSE 4 END"), "4");
    EXPECT_EQ(client.Query(RepeatText("SELECT 1;", 1000)), "1");
  });
}

TEST(ParserTest, RefusesLongDottedNames) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    for (const char* part : {"a.", "\"a\".", "a /* b */ . ", "\"a\"\"b\".", "a.U&\"a\"."}) {
      SCOPED_TRACE(part);
      EXPECT_NE(client.Query("SHOW " + RepeatText(part, 2) + "a"), "54001");
      EXPECT_EQ(client.Query("SHOW " + RepeatText(part, kMaxQueryDepth + 2) + "a"), "54001");
    }
    EXPECT_EQ(client.Query("CREATE TABLE t (k int); INSERT INTO t VALUES (1)"), "INSERT 0 1");
    EXPECT_EQ(client.Query("SELECT " + RepeatText("t.k + ", 300) + "t.k FROM t"), "301");
  });
}

TEST(ParserTest, RefusesQueriesThatWouldTakeTooLong) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    EXPECT_EQ(client.Query("SELECT " + RepeatText("1,", kMaxQueryTokens) + "1"), "54000");
    EXPECT_EQ(client.Query("SELECT " + RepeatText("NOT ", 300) + "1 IN (" + RepeatText("1,", 100'000) + "1)"), "54001");
    // Each level evaluates its first operand twice.
    EXPECT_EQ(client.Query("SELECT " + RepeatText("(", 40) + "true" + RepeatText(" BETWEEN false AND true)", 40)),
              "54001");
  });
}

TEST(ParserTest, ShortQueryCannotMultiplyALargeValue) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 1, kMaxValueBytes);
    EXPECT_EQ(client.Query("SELECT " + RepeatText("padding, ", 100) + "id FROM t"), "54000");
    EXPECT_EQ(client.Query("SELECT id FROM t WHERE " + RepeatText("padding || '' = '' OR ", 1000) + "true = (id > 0)"),
              "53200");
    const std::string comparison = fmt::format("('{}' = '')", std::string(kMaxValueBytes, 'x'));
    EXPECT_EQ(client.Query("SELECT " + RepeatText("(", 12) + comparison + RepeatText(" BETWEEN false AND true)", 12)),
              "54001");
  });
}

TEST(ParserTest, QueriesOfOneShapeKeepTheirOwnLiterals) {
  EXPECT_EQ(ComputeQueryShape("SELECT a1, 5, 'x''y', $1").key, ComputeQueryShape("SELECT a1, 1.5e-3, '', $1").key);
  EXPECT_NE(ComputeQueryShape("SELECT a1").key, ComputeQueryShape("SELECT a2").key);
  EXPECT_NE(ComputeQueryShape("SELECT 1").key, ComputeQueryShape("SELECT '1'").key);
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    EXPECT_EQ(client.Query("SELECT 1, -0, -(- 3), 'a', 'abc'::char(2), 'abc'::char"), "1,0,3,a,ab,a");
    EXPECT_EQ(client.Query("SELECT 2.50, -7, -(- 3000000000), '''b''', 'xyz'::char(1), 'x'::char"),
              "2.50,-7,3000000000,'b',x,x");
    EXPECT_EQ(client.Query("SELECT -/*-*/1"), "-1");
    EXPECT_EQ(client.Query("SELECT -/*-*/2"), "-2");
    EXPECT_EQ(client.Query("SELECT 'a'\n'b'"), "ab");
    EXPECT_EQ(client.Query("SELECT 'c'\n'd'"), "cd");
    EXPECT_EQ(client.Query("SELECT 'a'"), "a");
    EXPECT_EQ(client.Query("SELECT 'a"), "42601");
    EXPECT_EQ(client.Query("SELECT \x02"), "42601");

    EXPECT_EQ(client.Query("SELECT 'a', missing"), "42703");
    EXPECT_EQ(client.Query("SELECT 'ééé', missing"), "42703");
    EXPECT_EQ(client.last_error_position, 15);
  });
}

TEST(ParserTest, UnsupportedFeaturesAreNamed) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases = {
      {"SELECT k FROM t GROUP BY ROLLUP (k)", "ROLLUP"},
      {"SELECT count(*) OVER (ORDER BY k RANGE 1 PRECEDING) FROM t", "RANGE frame"},
      {"SELECT (SELECT sum(t.k)) FROM t", "aggregate of an outer query"},
      {"SELECT t FROM t", "whole row"},
      {"SELECT * FROM (SELECT * FROM t) s FOR UPDATE", "FOR UPDATE of a subquery"},
      {"SELECT 'a' ~ '(a)\\1'", "in a regular expression"},
      {"EXPLAIN ANALYZE SELECT 1", "analyze"},
      {"SELECT corr(k, k) FROM t", "function corr"},
      {"SELECT 1::money", "type money"},
      {"SELECT '{{1}}'::int[]", "multidimensional array"},
      {"SELECT * FROM t FOR SHARE", "FOR SHARE"},
      {"SELECT * FROM pg_statistic", "pg_statistic"},
      {"COPY t FROM STDIN (FORMAT binary)", "binary"},
      {"COPY t TO 'file'", "file"},
      {"CREATE TABLE u (a int UNIQUE DEFERRABLE)", "DEFERRABLE"},
      {"CREATE TABLE u (a int, UNIQUE (a) INITIALLY DEFERRED)", "DEFERRABLE"},
      {"CREATE TABLE u (a int GENERATED ALWAYS AS (1) STORED)", "GENERATED"},
      {"CREATE TABLE u (a text COLLATE \"en_US\")", "COLLATE"},
      {"CREATE TABLE u (a numeric(3, 4))", "precision"},
      {"CREATE TEMPORARY TABLE u (a int)", "TEMPORARY"},
      {"CREATE INDEX ON t USING gin (k)", "index method"},
      {"ALTER TABLE t SET UNLOGGED", "ALTER TABLE SET UN"},
      {"CREATE VIEW v AS SELECT 1 WITH CHECK OPTION", "CHECK OPTION"},
      {"CREATE DOMAIN d AS int", "CREATE DOMAIN"},
      {"ALTER VIEW v ALTER COLUMN a SET DEFAULT 1", "ALTER VIEW"},
      {"DROP MATERIALIZED VIEW v", "DROP MATERIALIZED VIEW"},
      {"ALTER TABLE t DISABLE TRIGGER ALL", "ALTER TABLE DISABLE TRIGGER ALL"},
      {"CREATE DATABASE d", "CREATE DATABASE"},
      {"SET work_mem = '64MB'", "work_mem"},
      {"DECLARE c SCROLL CURSOR FOR SELECT 1", "SCROLL"},
      {"BEGIN ISOLATION LEVEL SERIALIZABLE", "SERIALIZABLE"},
      {"SET default_transaction_isolation = 'serializable'", "SERIALIZABLE"},
      {"SET standard_conforming_strings = off", "standard_conforming_strings"},
      {"SET client_encoding = 'LATIN1'", "LATIN1"},
  };
  RunWithServer([&cases](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 0);
    for (const auto& [query, feature] : cases) {
      EXPECT_EQ(client.Query(query), "0A000") << query;
      EXPECT_THAT(client.last_error_message, testing::HasSubstr(std::string(feature))) << query;
    }
  });
}

TEST(ParserTest, NumericPrecisionIsAtMost1000) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    EXPECT_EQ(client.Query("CREATE TABLE u (a numeric(1001))"), "22023");
    EXPECT_EQ(client.Query("CREATE TABLE u (a numeric(1000))"), "CREATE TABLE");
  });
}

}  // namespace
}  // namespace hexad::sql
