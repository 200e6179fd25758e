#include "table_workload.h"

#include <endian.h>
#include <fmt/format.h>

#include <array>
#include <bit>
#include <cstring>

#include "absl/strings/escaping.h"

namespace hexad::bench {
namespace {

std::string EncodeNumber(uint64_t number) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(number)>>(htobe64(number));
  return {bytes.begin(), bytes.end()};
}

template <FieldType... Types>
constexpr std::array<unsigned, sizeof...(Types)> kTypes = {Types...};

constexpr FieldType kUuid = kUuidField;
constexpr FieldType kBigint = kBigintField;
constexpr FieldType kText = kTextField;

Fields Concatenate(std::initializer_list<Fields> rows) {
  Fields fields;
  for (const Fields& row : rows) fields.insert(fields.end(), row.begin(), row.end());
  return fields;
}

// A time that grows with `number`. The groups' times interleave at random.
Field DrawTime(const Group& group, int purpose, int64_t number) {
  constexpr int64_t kPeriod = int64_t{1} << 40;
  return MakeBigint(number * kPeriod + static_cast<int64_t>(group.DrawNumber(purpose, number) % kPeriod));
}

// Two wallets, and the last four payments between them. A transaction finds the payer by a unique index, moves money,
// records the payment, deletes the oldest one, and lists the payer's latest.
class PaymentWorkload final : public TableWorkload {
 public:
  [[nodiscard]] std::span<const TableDefinition> GetTables() const override { return kTables; }
  [[nodiscard]] std::span<const StatementDefinition> GetDefinitions() const override { return kDefinitions; }
  [[nodiscard]] uint32_t GetRowChangeCount() const override { return 4; }

  [[nodiscard]] std::vector<Fields> ListRows(size_t table_index, const Group& group) const override {
    if (table_index == 0) return {MakeWallet(group, 0), MakeWallet(group, 1)};
    std::vector<Fields> rows;
    rows.reserve(kLiveCount);
    for (int64_t offset = 0; offset < kLiveCount; ++offset)
      rows.push_back(MakePayment(group, group.generation + offset));
    return rows;
  }

  [[nodiscard]] Calls ListCalls(const Group& group) const override {
    const int64_t number = group.generation + kLiveCount;
    const Fields payer = MakeWallet(group, 0);
    const Fields payment = MakePayment(group, number);
    const auto list_payment = [&](int64_t age) -> Fields {
      return {group.DrawUuid(kPaymentId, number - age), MakeBigint(GetAmount(group))};
    };
    return {{kBegin},
            {kFindWallet, {payer[1]}, {payer[0], payer[2]}},
            {kChangeBalance, {payer[0], MakeBigint(-GetAmount(group))}},
            {kChangeBalance, {group.DrawUuid(kWalletId, 1), MakeBigint(GetAmount(group))}},
            {kInsertPayment, payment},
            {kDeletePayment, {group.DrawUuid(kPaymentId, group.generation)}},
            {kListPayments, {payer[0]}, Concatenate({list_payment(0), list_payment(1), list_payment(2)})},
            {kCommit}};
  }

 private:
  enum Purpose { kWalletId, kEmail, kHolder, kAmount, kPaymentId, kRequestKey, kTime, kMemo };
  enum Statement { kBegin, kCommit, kFindWallet, kChangeBalance, kInsertPayment, kDeletePayment, kListPayments };
  static constexpr int64_t kLiveCount = 4;
  static constexpr int64_t kInitialBalance = 1'000'000'000;
  static constexpr std::array<TableDefinition, 2> kTables = {{
      {"bench_wallets", "id",
       "CREATE TABLE bench_wallets (id uuid PRIMARY KEY, email text NOT NULL UNIQUE, balance bigint NOT NULL, "
       "holder text NOT NULL)"},
      {"bench_payments", "id",
       "CREATE TABLE bench_payments (id uuid PRIMARY KEY, request_key uuid NOT NULL UNIQUE, payer uuid NOT NULL, "
       "payee uuid NOT NULL, amount bigint NOT NULL, created bigint NOT NULL, memo text NOT NULL); "
       "CREATE INDEX ON bench_payments (payer, created); CREATE INDEX ON bench_payments (payee, created)"},
  }};
  static constexpr std::array<StatementDefinition, 7> kDefinitions = {{
      {"b", "BEGIN", {}, "BEGIN"},
      {"c", "COMMIT", {}, "COMMIT"},
      {"f", "SELECT id, balance FROM bench_wallets WHERE email = $1", kTypes<kText>, "SELECT 1"},
      {"u", "UPDATE bench_wallets SET balance = balance + $2 WHERE id = $1", kTypes<kUuid, kBigint>, "UPDATE 1"},
      {"i", "INSERT INTO bench_payments VALUES ($1, $2, $3, $4, $5, $6, $7)",
       kTypes<kUuid, kUuid, kUuid, kUuid, kBigint, kBigint, kText>, "INSERT 0 1"},
      {"d", "DELETE FROM bench_payments WHERE id = $1", kTypes<kUuid>, "DELETE 1"},
      {"l", "SELECT id, amount FROM bench_payments WHERE payer = $1 ORDER BY created DESC LIMIT 3", kTypes<kUuid>,
       "SELECT 3"},
  }};

  static int64_t GetAmount(const Group& group) { return static_cast<int64_t>(group.DrawNumber(kAmount, 0) % 9999) + 1; }

  static Fields MakeWallet(const Group& group, int64_t number) {
    const int64_t change = (number == 0 ? -1 : 1) * group.generation * GetAmount(group);
    return {group.DrawUuid(kWalletId, number), MakeText(group.DrawText(kEmail, number, 32).bytes + "@example.com"),
            MakeBigint(kInitialBalance + change), group.DrawText(kHolder, number, 48)};
  }

  static Fields MakePayment(const Group& group, int64_t number) {
    return {group.DrawUuid(kPaymentId, number), group.DrawUuid(kRequestKey, number), group.DrawUuid(kWalletId, 0),
            group.DrawUuid(kWalletId, 1),       MakeBigint(GetAmount(group)),        DrawTime(group, kTime, number),
            group.DrawText(kMemo, number, 36)};
  }
};

// A customer's last three orders, each with three lines. A transaction places an order, ships the previous one, which
// changes two indexed columns, archives the oldest, and reads a range of each table.
class OrderWorkload final : public TableWorkload {
 public:
  [[nodiscard]] std::span<const TableDefinition> GetTables() const override { return kTables; }
  [[nodiscard]] std::span<const StatementDefinition> GetDefinitions() const override { return kDefinitions; }
  [[nodiscard]] uint32_t GetRowChangeCount() const override { return 3 + 2 * kLineCount; }

  [[nodiscard]] std::vector<Fields> ListRows(size_t table_index, const Group& group) const override {
    std::vector<Fields> rows;
    for (int64_t offset = 0; offset < kLiveCount; ++offset) {
      const int64_t number = group.generation + offset;
      if (table_index == 0) rows.push_back(MakeOrder(group, number, /*is_shipped=*/offset + 1 < kLiveCount));
      for (int64_t line = 0; table_index == 1 && line < kLineCount; ++line) {
        rows.push_back({group.DrawUuid(kOrderId, number), MakeBigint(line), DrawProduct(group, number, line),
                        MakeBigint(line + 1)});
      }
    }
    return rows;
  }

  [[nodiscard]] Calls ListCalls(const Group& group) const override {
    const int64_t number = group.generation + kLiveCount;
    const Fields order = MakeOrder(group, number, /*is_shipped=*/false);
    const Fields shipped_order = MakeOrder(group, number - 1, /*is_shipped=*/true);
    const Field oldest_id = group.DrawUuid(kOrderId, group.generation);
    const auto list_products = [&](int64_t order_number) -> Fields {
      return {DrawProduct(group, order_number, 0), DrawProduct(group, order_number, 1),
              DrawProduct(group, order_number, 2)};
    };
    const auto list_order = [&](int64_t age) -> Fields {
      return {group.DrawUuid(kOrderId, number - age), MakeText(age == 0 ? "placed" : "shipped")};
    };
    return {{kBegin},
            {kInsertOrder, order},
            {kInsertLines, Concatenate({{order[0]}, list_products(number)})},
            {kListLines, {shipped_order[0]}, list_products(number - 1)},
            {kShipOrder, {shipped_order[0], shipped_order[4]}},
            {kDeleteLines, {oldest_id}},
            {kDeleteOrder, {oldest_id}},
            {kListOrders, {order[1]}, Concatenate({list_order(2), list_order(1), list_order(0)})},
            {kCommit}};
  }

 private:
  enum Purpose { kOrderId, kCustomer, kTime, kReference, kAddress, kProduct };
  enum Statement {
    kBegin,
    kCommit,
    kInsertOrder,
    kInsertLines,
    kListLines,
    kShipOrder,
    kDeleteLines,
    kDeleteOrder,
    kListOrders
  };
  static constexpr int64_t kLiveCount = 3;
  static constexpr int64_t kLineCount = 3;
  static constexpr uint64_t kProductCount = 100'000;
  static constexpr std::array<TableDefinition, 2> kTables = {{
      {"bench_orders", "id",
       "CREATE TABLE bench_orders (id uuid PRIMARY KEY, customer uuid NOT NULL, placed bigint NOT NULL, "
       "status text NOT NULL, reference uuid NOT NULL UNIQUE, address text NOT NULL); "
       "CREATE INDEX ON bench_orders (customer, placed); CREATE INDEX ON bench_orders (status, placed)"},
      {"bench_order_lines", "order_id",
       "CREATE TABLE bench_order_lines (order_id uuid, line bigint, product uuid NOT NULL, quantity bigint NOT NULL, "
       "PRIMARY KEY (order_id, line)); CREATE INDEX ON bench_order_lines (product)"},
  }};
  static constexpr std::array<StatementDefinition, 9> kDefinitions = {{
      {"b", "BEGIN", {}, "BEGIN"},
      {"c", "COMMIT", {}, "COMMIT"},
      {"o", "INSERT INTO bench_orders VALUES ($1, $2, $3, $4, $5, $6)",
       kTypes<kUuid, kUuid, kBigint, kText, kUuid, kText>, "INSERT 0 1"},
      {"i", "INSERT INTO bench_order_lines VALUES ($1, 0, $2, 1), ($1, 1, $3, 2), ($1, 2, $4, 3)",
       kTypes<kUuid, kUuid, kUuid, kUuid>, "INSERT 0 3"},
      {"r", "SELECT product FROM bench_order_lines WHERE order_id = $1 ORDER BY line", kTypes<kUuid>, "SELECT 3"},
      {"s", "UPDATE bench_orders SET status = 'shipped', reference = $2 WHERE id = $1", kTypes<kUuid, kUuid>,
       "UPDATE 1"},
      {"e", "DELETE FROM bench_order_lines WHERE order_id = $1", kTypes<kUuid>, "DELETE 3"},
      {"d", "DELETE FROM bench_orders WHERE id = $1", kTypes<kUuid>, "DELETE 1"},
      {"l", "SELECT id, status FROM bench_orders WHERE customer = $1 ORDER BY placed", kTypes<kUuid>, "SELECT 3"},
  }};

  static Field DrawProduct(const Group& group, int64_t number, int64_t line) {
    return Group{group.DrawNumber(kProduct, number * kLineCount + line) % kProductCount}.DrawUuid(kProduct);
  }

  static Fields MakeOrder(const Group& group, int64_t number, bool is_shipped) {
    return {group.DrawUuid(kOrderId, number),
            group.DrawUuid(kCustomer),
            DrawTime(group, kTime, number),
            MakeText(is_shipped ? "shipped" : "placed"),
            group.DrawUuid(kReference, 2 * number + (is_shipped ? 1 : 0)),
            group.DrawText(kAddress, 0, 64)};
  }
};

// An account's three cards, and two holds on each. Under REPEATABLE READ, a transaction reads the cards by an IN list
// of tokens, and for one card replaces the token, settles the holds through their index, and places two new ones.
class CardWorkload final : public TableWorkload {
 public:
  [[nodiscard]] std::span<const TableDefinition> GetTables() const override { return kTables; }
  [[nodiscard]] std::span<const StatementDefinition> GetDefinitions() const override { return kDefinitions; }
  [[nodiscard]] uint32_t GetRowChangeCount() const override { return 5; }

  [[nodiscard]] std::vector<Fields> ListRows(size_t table_index, const Group& group) const override {
    std::vector<Fields> rows;
    for (int64_t number = group.generation; number < group.generation + kCardCount; ++number) {
      if (table_index == 0) {
        rows.push_back(MakeCard(group, number));
      } else {
        rows.insert(rows.end(), {MakeHold(group, number, 0), MakeHold(group, number, 1)});
      }
    }
    return rows;
  }

  [[nodiscard]] Calls ListCalls(const Group& group) const override {
    const int64_t old_number = group.generation;
    const int64_t new_number = old_number + kCardCount;
    const Fields card = MakeCard(group, new_number);
    const Fields hold = MakeHold(group, new_number, 0);
    const Fields other_hold = MakeHold(group, new_number, 1);
    const auto draw_token = [&](int64_t offset) { return group.DrawUuid(kToken, old_number + offset); };
    const auto list_uses = [&](int64_t first) {
      return Fields{MakeBigint(first), MakeBigint(first + 1), MakeBigint(first + 2)};
    };
    return {{kBegin},
            {kFindCards, {draw_token(0), draw_token(1), draw_token(2)}, list_uses(old_number)},
            {kReplaceToken, {draw_token(0), card[1], card[4]}},
            {kSettleHolds, {card[0]}},
            {kInsertHolds, {card[0], hold[3], hold[4], hold[0], hold[2], other_hold[0], other_hold[2]}},
            {kListCards, {card[2]}, list_uses(old_number + 1)},
            {kCommit}};
  }

 private:
  enum Purpose { kCardId, kToken, kAccount, kTime, kHolder, kHoldId, kMerchant, kAmount };
  enum Statement { kBegin, kCommit, kFindCards, kReplaceToken, kSettleHolds, kInsertHolds, kListCards };
  static constexpr int64_t kCardCount = 3;
  static constexpr uint64_t kMerchantCount = 100'000;
  static constexpr std::array<TableDefinition, 2> kTables = {{
      {"bench_cards", "id",
       "CREATE TABLE bench_cards (id uuid PRIMARY KEY, token uuid NOT NULL UNIQUE, account uuid NOT NULL, "
       "use_number bigint NOT NULL, last_used bigint NOT NULL, holder text NOT NULL); "
       "CREATE INDEX ON bench_cards (account, last_used)"},
      {"bench_holds", "id",
       "CREATE TABLE bench_holds (id uuid PRIMARY KEY, card uuid NOT NULL, merchant uuid NOT NULL, "
       "expires bigint NOT NULL, amount bigint NOT NULL); CREATE INDEX ON bench_holds (card); "
       "CREATE INDEX ON bench_holds (merchant, expires)"},
  }};
  static constexpr std::array<StatementDefinition, 7> kDefinitions = {{
      {"b", "BEGIN ISOLATION LEVEL REPEATABLE READ", {}, "BEGIN"},
      {"c", "COMMIT", {}, "COMMIT"},
      {"f", "SELECT use_number FROM bench_cards WHERE token IN ($1, $2, $3) ORDER BY use_number",
       kTypes<kUuid, kUuid, kUuid>, "SELECT 3"},
      {"u", "UPDATE bench_cards SET token = $2, last_used = $3, use_number = use_number + 3 WHERE token = $1",
       kTypes<kUuid, kUuid, kBigint>, "UPDATE 1"},
      {"d", "DELETE FROM bench_holds WHERE card = $1", kTypes<kUuid>, "DELETE 2"},
      {"i", "INSERT INTO bench_holds VALUES ($4, $1, $5, $2, $3), ($6, $1, $7, $2, $3)",
       kTypes<kUuid, kBigint, kBigint, kUuid, kUuid, kUuid, kUuid>, "INSERT 0 2"},
      {"l", "SELECT use_number FROM bench_cards WHERE account = $1 ORDER BY last_used", kTypes<kUuid>, "SELECT 3"},
  }};

  // The group's uses go to its cards in turn.
  static Fields MakeCard(const Group& group, int64_t use_number) {
    return {group.DrawUuid(kCardId, use_number % kCardCount),
            group.DrawUuid(kToken, use_number),
            group.DrawUuid(kAccount),
            MakeBigint(use_number),
            DrawTime(group, kTime, use_number),
            group.DrawText(kHolder, 0, 48)};
  }

  static Fields MakeHold(const Group& group, int64_t use_number, int64_t offset) {
    const int64_t number = 2 * use_number + offset;
    return {group.DrawUuid(kHoldId, number), group.DrawUuid(kCardId, use_number % kCardCount),
            Group{group.DrawNumber(kMerchant, number) % kMerchantCount}.DrawUuid(kMerchant),
            DrawTime(group, kTime, use_number + 1),
            MakeBigint(static_cast<int64_t>(group.DrawNumber(kAmount, use_number) % 100'000))};
  }
};

// One row for each group, like the ledger's accounts, and one read by its key. Only scans use `revision`.
class ReadingWorkload final : public TableWorkload {
 public:
  [[nodiscard]] std::span<const TableDefinition> GetTables() const override { return {&kTable, 1}; }
  [[nodiscard]] std::span<const StatementDefinition> GetDefinitions() const override { return {&kDefinition, 1}; }
  [[nodiscard]] uint32_t GetRowChangeCount() const override { return 0; }

  [[nodiscard]] std::vector<Fields> ListRows(size_t /*table_index*/, const Group& group) const override {
    return {{MakeBigint(static_cast<int64_t>(group.index)), MakeBigint(0), group.DrawText(0, 0, kPayloadBytes)}};
  }

  [[nodiscard]] Calls ListCalls(const Group& group) const override {
    return {{0, {MakeBigint(static_cast<int64_t>(group.index))}, {group.DrawText(0, 0, kPayloadBytes)}}};
  }

 private:
  static constexpr size_t kPayloadBytes = 64;
  static constexpr TableDefinition kTable = {
      "bench_readings", "id",
      "CREATE TABLE bench_readings (id bigint PRIMARY KEY, revision bigint NOT NULL, payload text NOT NULL)"};
  static constexpr StatementDefinition kDefinition = {"r", "SELECT payload FROM bench_readings WHERE id = $1",
                                                      kTypes<kBigint>, "SELECT 1"};
};

}  // namespace

Field MakeBigint(int64_t value) { return {kBigintField, EncodeNumber(value)}; }

void AppendCopyLine(const Fields& row, std::string& lines) {
  for (const Field& field : row) {
    if (field.type == kBigintField) {
      uint64_t number = 0;
      std::memcpy(&number, field.bytes.data(), sizeof(number));
      lines += fmt::to_string(static_cast<int64_t>(be64toh(number)));
    } else {
      lines += field.type == kUuidField ? absl::BytesToHexString(field.bytes) : field.bytes;
    }
    lines += &field == &row.back() ? '\n' : '\t';
  }
}

uint64_t Group::DrawNumber(int purpose, int64_t number) const {
  return SplitMix(SplitMix(index << 8 | purpose)() + number)();
}

// The second half has no number in common with the first, so that a collision needs both to collide.
Field Group::DrawUuid(int purpose, int64_t number) const {
  constexpr int kSecondHalfPurpose = 128;
  return {kUuidField,
          EncodeNumber(DrawNumber(purpose, number)) + EncodeNumber(DrawNumber(purpose + kSecondHalfPurpose, number))};
}

Field Group::DrawText(int purpose, int64_t number, size_t size) const {
  std::string bytes = DrawUuid(purpose, number).bytes;
  for (SplitMix random(DrawNumber(purpose, number)); 2 * bytes.size() < size;) bytes += EncodeNumber(random());
  return MakeText(absl::BytesToHexString(bytes).substr(0, size));
}

std::unique_ptr<TableWorkload> CreateTableWorkload(std::string_view name) {
  if (name == "payments") return std::make_unique<PaymentWorkload>();
  if (name == "orders") return std::make_unique<OrderWorkload>();
  if (name == "cards") return std::make_unique<CardWorkload>();
  if (name == "readings") return std::make_unique<ReadingWorkload>();
  return nullptr;
}

}  // namespace hexad::bench
