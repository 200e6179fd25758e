#include "sql/access/table_writer.h"
#include "sql/constraints/foreign_key_queue.h"
#include "sql/ddl/bulk_copy.h"
#include "sql/expression/coercion.h"
#include "sql/statements/copy_options.h"
#include "sql/statements/write_plan.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxQuotedFieldBytes = 100;
// Rows are decoded a batch at a time, so that the cache misses of their locks and leaves overlap.
constexpr size_t kMaxBatchBytes = size_t{64} << 10;

class CopyFromPlan final : public WritePlan {
 public:
  CopyFromPlan(ExecutionContext& context, const Table& target, std::vector<size_t> columns, CopyOptions options)
      : WritePlan("COPY", context, target, {}),
        columns_(std::move(columns)),
        defaults_(GetOmittedDefaults(target, columns_, context)),
        options_(std::move(options)),
        writer_(target, context) {}

  [[nodiscard]] size_t GetBufferBytes() const override { return writer_.GetBufferBytes(); }

 private:
  void WriteRows() override {
    Client& client = GetContext().client;
    client.BeginCopyIn(columns_.size());
    CopyReader reader(options_.format, [&] {
      const std::optional<std::string_view> data = client.ReceiveCopyData();
      GetContext().transaction.CheckForInterruptAfterWait();
      return data;
    });
    if (options_.has_header) ReadHeader(reader);
    const size_t max_row_count = writer_.GetMaxAnnouncedRowCount();
    std::vector<Row> batch;
    std::vector<uint64_t> line_numbers(max_row_count);
    bool may_rebuild_table = true;
    for (bool has_input = true; has_input;) {
      if (GetContext().transaction.IsWriteSetHalfFull() && std::exchange(may_rebuild_table, false) &&
          TryRebuildTable(reader))
        return;
      size_t row_count = 0;
      size_t byte_count = 0;
      while (row_count < max_row_count && byte_count < kMaxBatchBytes) {
        if (row_count == batch.size()) batch.emplace_back(table->columns.size());
        has_input = ReadRow(reader, batch[row_count], /*announces_row=*/true);
        if (!has_input) break;
        line_numbers[row_count] = reader.GetLineNumber();
        byte_count += GetAllocatedStringBytes(batch[row_count++]);
      }
      InsertRows(std::span(batch).first(row_count), line_numbers);
      // Otherwise every row of the batch could come to keep a large buffer.
      if (byte_count >= kMaxBatchBytes) batch.resize(row_count - 1);
    }
  }

  bool TryRebuildTable(CopyReader& reader) {
    Row row(table->columns.size());
    return TryRebuildWithRows(GetContext(), *table, GetRowCount(), [&]() -> const Row* {
      if (!ReadRow(reader, row, /*announces_row=*/false)) return nullptr;
      GetContext().foreign_keys.AddRowChange(*table, {.new_row = row});
      OnRowWritten(row);
      return &row;
    });
  }

  void InsertRows(std::span<const Row> rows, std::span<const uint64_t> line_numbers) {
    writer_.PrefetchKeys();
    size_t index = 0;
    try {
      for (; index < rows.size(); ++index) {
        writer_.InsertRow(rows[index]);
        OnRowWritten(rows[index]);
      }
    } catch (Error& error) {
      AppendLineNumber(error, line_numbers[index]);
      throw;
    }
  }

  // An empty line has one empty field, or none if the table has no columns.
  std::optional<std::span<const CopyField>> ReadFields(CopyReader& reader, bool is_header) const {
    const auto fields = reader.ReadRow(is_header, !is_header && reader.GetLineNumber() == 0 && MayBeDump());
    return fields && columns_.empty() && reader.IsLineEmpty() ? fields->first(0) : fields;
  }

  void ReadHeader(CopyReader& reader) {
    try {
      const auto header = ReadFields(reader, /*is_header=*/true);
      if (!options_.checks_header) return;
      if (!header)
        throw Error(sql_state::kBadCopyFileFormat, "HEADER MATCH needs a header line, but the input is empty");
      CheckHeader(*header);
    } catch (Error& error) {
      AppendLineNumber(error, 1);
      throw;
    }
  }

  // Reads and validates `row`. Returns false at the end of the input.
  bool ReadRow(CopyReader& reader, Row& row, bool announces_row) {
    try {
      const auto fields = ReadFields(reader, /*is_header=*/false);
      if (!fields) return false;
      if (reader.StartsWithByteOrderMark()) [[unlikely]] {
        ReportByteOrderMark(reader.HasKeptByteOrderMark());
      }
      DecodeFields(*fields, row);
      writer_.ValidateRow(row);
      if (announces_row) writer_.AnnounceRow(row);
      return true;
    } catch (Error& error) {
      AppendLineNumber(error, reader.GetLineNumber());
      throw;
    }
  }

  [[nodiscard]] bool HasLeadingStringColumn() const {
    if (columns_.empty()) return false;
    const TypeId type = table->columns[columns_[0]].type.id;
    return GetCategory(type) == TypeCategory::kString || IsEnum(type);
  }

  // U+FEFF at the start of the first row is an editor's byte order mark, or part of a string. A dump has the text
  // format, and its script and pg_restore both turn off row_security, which has no other effect here.
  [[nodiscard]] bool MayBeDump() const {
    return !options_.format.is_csv && HasLeadingStringColumn() &&
           GetContext().settings.GetText(FindSetting("row_security")) == "off";
  }

  void ReportByteOrderMark(bool is_kept) const {
    if (!HasLeadingStringColumn()) return;
    const std::string& name = table->columns[columns_[0]].name;
    if (is_kept) {
      GetContext().SendWarning(
          sql_state::kWarning,
          fmt::format(
              R"(the input starts with U+FEFF, which is stored in column "{}" of the first row; if it is a byte order mark, save the file without one)",
              name));
    } else {
      GetContext().SendNotice(sql_state::kSuccessfulCompletion,
                              fmt::format(R"(skipped a byte order mark before column "{}" of the first row)", name));
    }
  }

  void AppendLineNumber(Error& error, uint64_t line_number) const {
    error.AppendDetail(fmt::format("COPY {}, line {}.", table->name, line_number));
  }

  void CheckHeader(std::span<const CopyField> fields) const {
    if (fields.size() != columns_.size()) {
      Error error(sql_state::kBadCopyFileFormat, "wrong number of fields in header line");
      error.detail = DescribeFieldCount(fields);
      throw std::move(error);
    }
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (const std::string& name = table->columns[columns_[index]].name; fields[index] != name) {
        throw Error(sql_state::kBadCopyFileFormat,
                    R"(column name mismatch in header line field {}: got {:?}, expected "{}")", index + 1,
                    fields[index].value_or(options_.format.null_text).substr(0, kMaxQuotedFieldBytes), name);
      }
    }
  }

  void DecodeFields(std::span<const CopyField> fields, Row& row) {
    size_t index = 0;
    try {
      if (fields.size() > columns_.size()) {
        throw Error(sql_state::kBadCopyFileFormat, "extra data after last expected column");
      }
      for (; index < fields.size(); ++index) DecodeField(fields[index], columns_[index], row);
      if (index < columns_.size()) {
        throw Error(sql_state::kBadCopyFileFormat, R"(missing data for column "{}")",
                    table->columns[columns_[index]].name);
      }
    } catch (Error& error) {
      error.AppendDetail(DescribeFailedField(fields, index));
      throw;
    }
    for (const auto& [column, expression] : defaults_) row[column] = EvaluateExpression(expression, {}, GetContext());
  }

  void DecodeField(const CopyField& field, size_t column_index, Row& row) {
    Value& value = row[column_index];
    if (!field) {
      value = std::monostate();
      return;
    }
    const auto& type = table->columns[column_index].type;
    ValueContext value_context = GetContext().GetValueContext();
    value_context.type_modifier = type.modifier;
    DecodeValue(type.id, Format::kText, *field, value_context, value);
    if (type.modifier >= 0) CastValue(type.id, type, CastContext::kAssignment, value_context, value);
  }

  // As in PostgreSQL, a line with too few fields may fail on a value, although its delimiter is the real cause.
  [[nodiscard]] std::string DescribeFailedField(std::span<const CopyField> fields, size_t index) const {
    if (fields.size() == columns_.size())
      return fmt::format(R"(In column "{}".)", table->columns[columns_[index]].name);
    return DescribeFieldCount(fields);
  }

  [[nodiscard]] std::string DescribeFieldCount(std::span<const CopyField> fields) const {
    if (fields.size() == 1 && fields[0].value_or(options_.format.null_text).empty()) return "The line is empty.";
    return fmt::format("Expected {} fields separated by {:?}, got {}.", columns_.size(), options_.format.delimiter,
                       fields.size());
  }

  std::vector<size_t> columns_;
  std::vector<Assignment> defaults_;
  CopyOptions options_;
  TableWriter writer_;
};

class CopyToPlan final : public Plan {
 public:
  CopyToPlan(ExecutionContext& context, std::unique_ptr<Plan> query, CopyOptions options)
      : Plan(query->statement_class, "COPY", /*has_row_count=*/true),
        context_(context),
        query_(std::move(query)),
        options_(std::move(options)),
        texts_(query_->result_columns.size()),
        fields_(texts_.size()) {
    table = query_->table;
    table_uses = query_->table_uses;
    memory_bytes = query_->memory_bytes;
    is_lock_wait_forbidden = query_->is_lock_wait_forbidden;
  }

  Outcome Execute() override {
    const std::vector<ResultColumn>& columns = query_->result_columns;
    const std::unique_ptr<RowStream> rows = query_->Execute().rows;
    context_.client.BeginCopyOut(columns.size());
    if (options_.has_header) {
      for (size_t index = 0; index < columns.size(); ++index) fields_[index] = columns[index].name;
      SendFields();
    }
    uint64_t row_count = 0;
    for (; const Row* row = rows->ReadRow(); ++row_count) {
      size_t array_bytes = 0;
      for (size_t index = 0; index < columns.size(); ++index) {
        fields_[index].reset();
        if (IsNull((*row)[index])) continue;
        texts_[index].clear();
        AppendEncodedValue(columns[index].type.id, Format::kText, (*row)[index], context_.GetValueContext(),
                           texts_[index]);
        if (IsArray(columns[index].type.id)) CheckEncodedArraySize(array_bytes += texts_[index].size());
        fields_[index] = texts_[index];
      }
      SendFields();
    }
    context_.client.EndCopyOut();
    return {.row_count = row_count};
  }

  // `texts_` holds the same fields as the line.
  [[nodiscard]] size_t GetBufferBytes() const override { return 2 * line_.capacity(); }

 private:
  void SendFields() {
    line_.clear();
    AppendCopyRow(options_.format, fields_, line_);
    context_.client.SendCopyData(line_);
  }

  ExecutionContext& context_;
  std::unique_ptr<Plan> query_;
  CopyOptions options_;
  std::vector<std::string> texts_;
  std::vector<CopyField> fields_;
  std::string line_;
};

}  // namespace

std::unique_ptr<Plan> PlanCopy(Binder& binder, const ast::Copy& copy) {
  RejectFeatureIf(IsPresent(copy.filename) || copy.is_program != 0, "COPY with a file or a program on the server");
  RejectFeatureIf(copy.where_clause != nullptr, "COPY with WHERE");
  ExecutionContext& context = binder.GetContext();
  CopyOptions options = ParseCopyOptions(HEXAD_AST_LIST(copy, options));
  RejectFeatureIf(options.checks_header && copy.is_from == 0, "COPY TO with HEADER MATCH");
  if (copy.query != nullptr) {
    RejectFeatureIf(copy.query->node_case != HEXAD_AST_KIND(SELECT_STMT), "COPY of a statement other than SELECT");
    return std::make_unique<CopyToPlan>(context, PlanSelect(binder, *copy.query), std::move(options));
  }
  const Table& table = binder.ResolveTable(*copy.relation);
  binder.RequirePrivileges(table, copy.is_from != 0 ? privilege::kInsert : privilege::kSelect);
  std::vector<size_t> columns = ResolveColumnList(table, GetNames(HEXAD_AST_LIST(copy, attlist)));
  if (copy.is_from != 0) return std::make_unique<CopyFromPlan>(context, table, std::move(columns), std::move(options));
  return std::make_unique<CopyToPlan>(context, PlanTableRead(context, table, columns), std::move(options));
}

}  // namespace hexad::sql
