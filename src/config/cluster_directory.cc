#include "config/cluster_directory.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <future>
#include <set>
#include <tuple>

#include "config/backup_files.h"
#include "config/certificate_history.h"
#include "runtime/certificates.h"
#include "runtime/host/command_error.h"
#include "runtime/host/subprocess.h"
#include "runtime/system/file_descriptor.h"
#include "runtime/system/openssl_support.h"
#include "server/scram.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;

// A client gives up a host that has been silent for 8 s, whether it is sending or awaiting a reply. A slow statement is
// unaffected, because the server's kernel answers the probes.
constexpr std::string_view kDsnTcpTimeouts =
    "keepalives_idle=4 keepalives_interval=1 keepalives_count=4 tcp_user_timeout=8000";

// Each file costs two fsyncs, which the file system merges when they are concurrent.
void ForEachProcessInParallel(const ClusterConfig& config, const std::function<void(const ProcessConfig&)>& body) {
  constexpr size_t kThreadCount = 16;
  std::vector<std::future<void>> results;
  results.reserve(kThreadCount);
  for (size_t first_index = 0; first_index < kThreadCount; ++first_index) {
    results.push_back(std::async(std::launch::async, [&, first_index] {
      for (size_t index = first_index; index < config.processes.size(); index += kThreadCount) {
        body(config.processes[index]);
      }
    }));
  }
  for (std::future<void>& result : results) result.get();
}

// Compares the first certificate of each argument. Does not depend on the clock.
bool IsSignedBy(std::string_view certificate_pem, std::string_view authority_pem) {
  const auto chain = ParseCertificates(certificate_pem);
  const auto authorities = ParseCertificates(authority_pem);
  if (chain.empty() || authorities.empty()) return false;
  EVP_PKEY* authority_key = X509_get0_pubkey(authorities.front().get());
  const bool is_signed = authority_key != nullptr && X509_verify(chain.front().get(), authority_key) == 1;
  ERR_clear_error();
  return is_signed;
}

bool MatchesPrivateKey(const X509& certificate, std::string_view key_pem) {
  const OpenSslPointer<EVP_PKEY> key = ParsePrivateKey(key_pem);
  if (key == nullptr) return false;
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(EVP_PKEY_CTX_new(key.get(), nullptr),
                                                                            &EVP_PKEY_CTX_free);
  // X509_check_private_key compares only the public key that is stored beside the private one.
  const bool is_match = context != nullptr && X509_check_private_key(&certificate, key.get()) == 1 &&
                        EVP_PKEY_pairwise_check(context.get()) == 1;
  ERR_clear_error();
  return is_match;
}

// Returns the certificates of `pem` in the encoding in which they were generated.
std::string NormalizeCertificates(std::string_view pem) {
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  for (const auto& certificate : ParseCertificates(pem)) {
    if (PEM_write_bio_X509(output.get(), certificate.get()) != 1) {
      throw CommandError("cannot encode a certificate: {}", TakeOpenSslError());
    }
  }
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

bool IsPostdated(std::string_view pem) {
  const auto chain = ParseCertificates(pem);
  return !chain.empty() && X509_cmp_current_time(X509_get0_notBefore(chain.front().get())) > 0;
}

// False also for a certificate that names no kind, has expired, or lacks its key. An empty `host` is not checked.
bool HasSuitableCertificate(const ProcessDirectory& directory, std::string_view authority_pem, HolderKind kind,
                            const std::string& host) {
  const std::string pem = TryReadFile(directory.GetCredentialsFile()).value_or("");
  const std::vector<OpenSslPointer<X509>> chain = ParseCertificates(pem);
  if (chain.empty() || !IsSignedBy(pem, authority_pem)) return false;
  X509& certificate = *chain.front();
  return MatchesPrivateKey(certificate, pem) && X509_cmp_current_time(X509_get0_notAfter(&certificate)) > 0 &&
         ReadCertificateHolder(certificate).kind == kind && (host.empty() || MatchesHost(certificate, host));
}

// Replaces `file` atomically. Keeps its mode and, as far as this user may assign them, its owner and group.
void RewriteFile(const Path& file, std::string_view contents) {
  if (TryReadFile(file) == contents) return;
  struct stat attributes{};
  if (stat(file.c_str(), &attributes) != 0) ThrowIfError(MakeFileError(errno, "stat", file.string()), "save the file");
  const Path pending_file = fmt::format("{}.pending.{}", file.string(), getpid());
  WriteFile(pending_file, contents, attributes.st_mode & ALLPERMS);
  if (lchown(pending_file.c_str(), attributes.st_uid, attributes.st_gid) != 0) {
    std::ignore = lchown(pending_file.c_str(), geteuid(), attributes.st_gid);
  }
  std::error_code error;
  fs::rename(pending_file, file, error);
  if (error) {
    fs::remove(pending_file);
    throw CommandError("cannot write {}: {}", file.string(), error.message());
  }
  ThrowIfError(SyncDirectoryAt(file.parent_path()), "save " + file.string());
}

// Exists in `admin` once both of its passwords have passed CheckNewPassword. From then on, one that fails is new. Until
// then, it may have been set by a release without that check, and keeps working.
Path GetPasswordCheckMarker(const ProcessDirectory& admin) { return admin.path / "passwords_checked"; }

// Returns whether the password passes CheckNewPassword.
bool CheckPasswordFile(const ProcessDirectory& admin, const Path& file) {
  const std::string password = ReadFirstLine(file);
  if (password.empty()) {
    throw CommandError("{} has no password in its first line: restore it from a backup, or write one", file.string());
  }
  const absl::Status status = server::CheckNewPassword(password);
  if (fs::exists(GetPasswordCheckMarker(admin))) ThrowIfError(status, "use " + file.string());
  return status.ok();
}

// Returns whether both passwords pass CheckNewPassword.
bool CheckPasswordFiles(const ProcessDirectory& admin, const Path& user_password_file) {
  const bool is_user_password_valid = CheckPasswordFile(admin, user_password_file);
  return CheckPasswordFile(admin, admin.GetStatusPasswordFile()) && is_user_password_valid;
}

// Whether the process file of an `owner` has the tables of all processes of `kind`. Only controllers list the storage
// nodes, and none lists the proxies, so that files do not grow with the fleet.
bool ListsKind(ProcessKind owner, ProcessKind kind) {
  if (owner == ProcessKind::kProxy) return kind == ProcessKind::kServer;
  return kind == ProcessKind::kStorage ? owner == ProcessKind::kController : kind != ProcessKind::kProxy;
}

std::string QuoteDsnValue(std::string value) {
  if (value.find_first_of(" \t\n'\\") == std::string::npos) return value;
  boost::replace_all(value, "\\", "\\\\");
  boost::replace_all(value, "'", "\\'");
  return "'" + value + "'";
}

}  // namespace

std::string GeneratePassword() {
  std::array<unsigned char, 16> bytes;
  if (RAND_bytes(bytes.data(), bytes.size()) != 1) throw CommandError("cannot generate a password: RAND_bytes failed");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

ClusterDirectory::ClusterDirectory(const Path& file, std::string text)
    : file_(fs::weakly_canonical(fs::absolute(file).parent_path()) / file.filename()),
      text_(std::move(text)),
      document_(ParseToml(text_, file)),
      config_(ParseClusterConfig(document_, DetectMachineResources())),
      admin_{file_.parent_path() / kOperatorName} {
  if (!config_.own_name.empty()) throw CommandError("{} is a process file, not the cluster file", file.string());
  try {
    ValidateTopology(config_);
  } catch (const CommandError& error) {
    throw CommandError("{}: {}", file.string(), error.what());
  }
}

ClusterDirectory ClusterDirectory::Load(const Path& location) {
  const Path file = fs::is_directory(location) ? location / kClusterFileName : location;
  return {file, ReadFile(file)};
}

ClusterDirectory ClusterDirectory::Save(const Path& file, std::string text) {
  ClusterDirectory cluster(file, std::move(text));
  if (fs::exists(file)) {
    // The file is the operator's, so a symbolic link is kept.
    RewriteFile(fs::canonical(file), cluster.text_);
  } else {
    WriteFile(file, cluster.text_);
  }
  return cluster;
}

ProcessDirectory ClusterDirectory::GetProcessDirectory(const ProcessConfig& process) const {
  return {file_.parent_path() / process.name};
}

ProcessDirectory ClusterDirectory::GetAdminDirectory() const {
  if (!fs::exists(admin_.GetCaFile())) {
    throw CommandError("{} is missing: run `hexad init {}` first", admin_.GetCaFile().string(),
                       QuoteShellArgument(file_));
  }
  return admin_;
}

std::optional<ClusterConfig> ClusterDirectory::LoadGeneratedConfig() const {
  // Only a controller's file lists every storage node. The directories of removed controllers remain, so they rank
  // last.
  std::set<std::tuple<bool, fs::file_time_type, Path>, std::greater<>> candidates;
  for (const fs::directory_entry& entry : fs::directory_iterator(file_.parent_path())) {
    const ProcessDirectory directory{entry.path()};
    std::error_code error;
    if (!fs::exists(directory.GetInitialVerifierFile(), error)) continue;
    const fs::file_time_type write_time = fs::last_write_time(directory.GetConfigFile(), error);
    const bool is_listed = config_.FindProcess(entry.path().filename().string()) != nullptr;
    if (!error) candidates.emplace(is_listed, write_time, directory.GetConfigFile());
  }
  for (const auto& [is_listed, write_time, file] : candidates) {
    try {
      ClusterConfig config = ParseClusterConfig(ParseToml(ReadFile(file), file), DetectMachineResources());
      // A truncated file may still parse.
      ValidateTopology(config);
      return config;
    } catch (const CommandError&) {
      // Initialize regenerates the file.
      continue;
    }
  }
  return std::nullopt;
}

void ClusterDirectory::CreateSecrets() const {
  for (const ProcessConfig& process : config_.processes) {
    if (const Path ca_file = GetProcessDirectory(process).GetCaFile(); fs::exists(ca_file)) {
      throw CommandError("{} exists but {} does not: restore the admin directory of this cluster", ca_file.string(),
                         admin_.GetCaFile().string());
    }
  }
  // Exists only from the start of this function to its end, so it identifies the secrets of an interrupted run.
  const Path pending_ca_file = admin_.path / "ca.crt.pending";
  for (const Path& file :
       {GetAuthorityFile(), GetPasswordFile(), admin_.GetStatusPasswordFile(), admin_.GetCredentialsFile()}) {
    if (fs::exists(file) && (!fs::exists(pending_ca_file) || file == admin_.GetCredentialsFile())) {
      throw CommandError(
          "{} exists but {} does not: copy ca.crt from a backup or from the directory of any process. For a new "
          "cluster, run `hexad init` in a new directory",
          file.string(), admin_.GetCaFile().string());
    }
  }
  const Credentials authority =
      GetValueOrThrow(GenerateCertificateAuthority("Hexad cluster CA"), "generate the certificate authority");
  WriteFile(pending_ca_file, authority.certificate_pem);
  WriteFile(GetAuthorityFile(), authority.key_pem, kSecretFileMode);
  WriteFile(GetPasswordFile(), GeneratePassword() + "\n", kSecretFileMode);
  WriteFile(admin_.GetStatusPasswordFile(), GeneratePassword() + "\n", kSecretFileMode);
  PermitEtcdBootstrap();
  // Last, because it marks the secrets as complete.
  fs::rename(pending_ca_file, admin_.GetCaFile());
  ThrowIfError(SyncDirectoryAt(admin_.path), "save the certificate authority");
}

void ClusterDirectory::CheckAuthorityCertificate() const {
  const Path file = GetAdminDirectory().GetCaFile();
  const std::string pem = ReadFile(file);
  if (!IsSignedBy(pem, pem)) {
    throw CommandError("{} is damaged: copy ca.crt from a backup or from the directory of any process", file.string());
  }
  // The cluster ID is a checksum of the file, so the bytes must be equal, not only the certificates.
  std::optional<Path> differing_file;
  for (const ProcessConfig& process : config_.processes) {
    const Path copy_file = GetProcessDirectory(process).GetCaFile();
    const std::string copy_pem = TryReadFile(copy_file).value_or("");
    if (copy_pem == pem) return;
    if (!IsSignedBy(copy_pem, copy_pem)) continue;
    // `pem` is the original, and the copy is a reformatted version of it.
    if (NormalizeCertificates(copy_pem) == pem) return;
    if (!differing_file) differing_file = copy_file;
  }
  if (differing_file) {
    throw CommandError("{} differs from {}: restore the admin directory of this cluster", file.string(),
                       differing_file->string());
  }
}

void ClusterDirectory::CheckSecrets() const {
  CheckAuthorityCertificate();
  CheckPasswordFiles(admin_, GetPasswordFile());
  CheckBackupSecrets(*this);
}

void ClusterDirectory::CheckAuthorityKey() const {
  CheckAuthorityCertificate();
  const auto authorities = ParseCertificates(ReadFile(admin_.GetCaFile()));
  if (authorities.empty() || !MatchesPrivateKey(*authorities.front(), ReadFile(GetAuthorityFile()))) {
    throw CommandError("{} is damaged: restore it from a backup", GetAuthorityFile().string());
  }
}

void ClusterDirectory::CheckClock() const {
  const std::string authority_pem = TryReadFile(admin_.GetCaFile()).value_or("");
  const auto check_directory = [&authority_pem](const ProcessDirectory& directory) {
    const std::string pem = TryReadFile(directory.GetCredentialsFile()).value_or("");
    if (!IsPostdated(pem) || !IsSignedBy(pem, authority_pem)) return;
    if (IsPostdated(authority_pem)) {
      throw CommandError(
          "{} and its ca.crt are not yet valid by this host's clock. Correct the clock. If it is correct, the first "
          "`hexad init` ran with a wrong one, and no certificate verifies until ca.crt is valid",
          directory.GetCredentialsFile().string());
    }
    throw CommandError(
        "{} is not yet valid by this host's clock. Correct the clock. If it is correct, the certificate was issued "
        "with a wrong one: run `hexad certificates renew`",
        directory.GetCredentialsFile().string());
  };
  check_directory(admin_);
  for (const ProcessConfig& process : config_.processes) check_directory(GetProcessDirectory(process));
}

void ClusterDirectory::CheckRequiredSecrets() const {
  CheckSecrets();
  CheckClock();
  const std::string authority_pem = ReadFile(admin_.GetCaFile());
  const auto has_credentials = [&](const ProcessConfig& process) {
    return HasSuitableCertificate(GetProcessDirectory(process), authority_pem, config_.GetCertificateKind(process),
                                  process.host);
  };
  if (!HasAdminCredentials() || !std::ranges::all_of(config_.processes, has_credentials)) CheckAuthorityKey();
}

bool ClusterDirectory::HasAdminCredentials() const {
  return fs::exists(admin_.GetCaFile()) &&
         HasSuitableCertificate(admin_, ReadFile(admin_.GetCaFile()), HolderKind::kOperator, "");
}

void ClusterDirectory::RepairAdminCredentials() const {
  if (!fs::exists(admin_.GetCaFile()) || !fs::exists(GetAuthorityFile()) || HasAdminCredentials()) return;
  const DirectoryLock lock(admin_.path);
  CheckAuthorityCertificate();
  IssueCredentials(nullptr);
}

void ClusterDirectory::PermitEtcdBootstrap() const {
  ForEachProcessInParallel(config_, [this](const ProcessConfig& process) {
    if (process.kind != ProcessKind::kEtcd) return;
    fs::create_directories(GetProcessDirectory(process).path);
    WriteFile(GetProcessDirectory(process).GetBootstrapFile(), "");
  });
}

void ClusterDirectory::Initialize() const {
  fs::create_directories(admin_.path);
  const DirectoryLock lock(admin_.path);
  if (!fs::exists(admin_.GetCaFile())) CreateSecrets();
  CheckSecrets();
  CheckClock();
  if (CheckPasswordFiles(admin_, GetPasswordFile())) WriteFile(GetPasswordCheckMarker(admin_), "");
  CreateBackupKey(*this);
  if (!HasAdminCredentials()) IssueCredentials(nullptr);
  ForEachProcessInParallel(config_, [this](const ProcessConfig& process) { InitializeProcess(process); });
}

ClusterDirectory ClusterDirectory::EditAndInitialize(
    const std::function<ClusterDirectory(const ClusterDirectory&)>& edit) const {
  const DirectoryLock lock(file_.parent_path());
  ClusterDirectory cluster = Load(file_);
  if (edit) {
    cluster.CheckRequiredSecrets();
    cluster = edit(cluster);
  }
  cluster.Initialize();
  return cluster;
}

void ClusterDirectory::InitializeProcess(const ProcessConfig& process) const {
  const ProcessDirectory directory = GetProcessDirectory(process);
  fs::create_directories(directory.path);
  WriteFile(directory.GetConfigFile(), FormatProcessFile(process));
  const std::string authority_pem = ReadFile(admin_.GetCaFile());
  WriteFile(directory.GetCaFile(), authority_pem);
  if (!HasSuitableCertificate(directory, authority_pem, config_.GetCertificateKind(process), process.host)) {
    IssueCredentials(&process);
  }
  UpdateBackupFiles(*this, process);
  if (process.kind == ProcessKind::kController) {
    WriteFile(directory.GetStatusPasswordFile(), ReadFile(admin_.GetStatusPasswordFile()), kSecretFileMode);
    WriteFile(directory.GetInitialVerifierFile(), server::CreateScramVerifier(ReadFirstLine(GetPasswordFile())) + "\n",
              kSecretFileMode);
  }
}

void ClusterDirectory::IssueCredentials(const ProcessConfig* process, std::chrono::seconds validity) const {
  const Credentials authority{ReadFile(GetAdminDirectory().GetCaFile()), ReadFile(GetAuthorityFile())};
  const Credentials credentials = GetValueOrThrow(
      process == nullptr
          ? IssueCertificate(authority, std::string(kOperatorName), {}, validity, HolderKind::kOperator)
          : IssueCertificate(authority, process->name, {process->host}, validity, config_.GetCertificateKind(*process)),
      "issue a certificate");
  if (!IsSignedBy(credentials.certificate_pem, authority.certificate_pem)) {
    throw CommandError("{} is damaged: restore it from a backup", GetAuthorityFile().string());
  }
  const Path file = (process == nullptr ? admin_ : GetProcessDirectory(*process)).GetCredentialsFile();
  const std::string history =
      process != nullptr && HasHostRecord(process->kind) ? FormatSupersededCertificates(file) : "";
  WriteFile(file, history + credentials.certificate_pem + credentials.key_pem, kSecretFileMode);
}

void ClusterDirectory::RenewCertificates(std::chrono::seconds validity) const {
  CheckAuthorityCertificate();
  IssueCredentials(nullptr, validity);
  ForEachProcessInParallel(config_, [&](const ProcessConfig& process) {
    if (!fs::exists(GetProcessDirectory(process).GetConfigFile())) {
      CheckSecrets();
      InitializeProcess(process);
    }
    IssueCredentials(&process, validity);
  });
}

const toml::table& ClusterDirectory::GetTable(const ProcessConfig& process) const {
  const ProcessList siblings = config_.ListProcesses(process.kind);
  const size_t index = std::ranges::find(siblings, process.name, &ProcessConfig::name) - siblings.begin();
  return *document_[GetKindName(process.kind)][index].as_table();
}

std::string ClusterDirectory::FormatProcessFile(const ProcessConfig& process) const {
  toml::table document{{"format_version", kConfigFormatVersion}, {"process", process.name}};
  for (const auto& [key, node] : document_) {
    const auto* kind = std::ranges::find(kProcessKinds, key.str(), GetKindName);
    if (kind == kProcessKinds.end() || ListsKind(process.kind, *kind)) document.insert(key, node);
  }
  if (!ListsKind(process.kind, process.kind))
    document.insert(GetKindName(process.kind), toml::array{GetTable(process)});
  return "# Generated by `hexad init`. To change it, edit the cluster file and run that again.\n" +
         FormatToml(document);
}

ClusterDirectory ClusterDirectory::AddProcess(ProcessKind kind, const toml::table& table) const {
  if (const toml::table* sibling = document_[GetKindName(kind)][0].as_table(); sibling && sibling->is_inline()) {
    throw CommandError("{}:{}: cannot append a table to the inline array `{}`; add it by hand, and run `hexad init`",
                       file_.string(), sibling->source().begin.line, GetKindName(kind));
  }
  return Save(file_, fmt::format("{}\n[[{}]]\n{}", text_, GetKindName(kind), FormatToml(table)));
}

ClusterDirectory ClusterDirectory::RemoveProcess(const ProcessConfig& process) const {
  const toml::table& table = GetTable(process);
  const size_t first_line = table.source().begin.line;
  size_t last_line = first_line;
  for (const auto& [key, node] : table) last_line = std::max<size_t>(last_line, node.source().end.line);

  std::vector<std::string> lines;
  boost::split(lines, text_, boost::is_any_of("\n"));
  lines.erase(lines.begin() + (first_line - 1), lines.begin() + last_line);
  std::string text = boost::join(lines, "\n");
  if (ClusterDirectory(file_, text).config_.processes.size() + 1 != config_.processes.size()) {
    throw CommandError("{}:{}: {} shares a line with another process; remove it by hand", file_.string(), first_line,
                       process.name);
  }
  return Save(file_, std::move(text));
}

std::string ClusterDirectory::FormatDsn(const ProcessConfig* server, bool uses_passfile) const {
  std::vector<std::string_view> hosts;
  std::vector<uint16_t> ports;
  for (const ProcessConfig* listed : server ? ProcessList{server} : config_.ListProcesses(ProcessKind::kServer)) {
    hosts.push_back(listed->host);
    ports.push_back(listed->service_port);
  }
  return fmt::format("host={} port={} {}{}", fmt::join(hosts, ","), fmt::join(ports, ","),
                     FormatLoginParameters(2s, uses_passfile), server ? "" : " target_session_attrs=read-write");
}

std::string ClusterDirectory::FormatProxyDsn(const ProcessConfig& proxy, bool is_for_replicas, bool uses_socket,
                                             bool uses_passfile) const {
  const std::filesystem::path socket_file = proxy.proxy.client_socket_file;
  if (uses_socket && socket_file.empty()) {
    throw CommandError("{}: proxy {} has no socket_directory", file_.string(), proxy.name);
  }
  const std::string host = uses_socket ? QuoteDsnValue(socket_file.parent_path()) : proxy.host;
  // The client must outlast the proxy's own wait for a server, whose error says more.
  const auto connect_timeout = std::chrono::ceil<std::chrono::seconds>(proxy.proxy.server_wait_timeout) + 5s;
  return fmt::format("host={} port={} {}", host, is_for_replicas ? proxy.read_port : proxy.service_port,
                     FormatLoginParameters(connect_timeout, uses_passfile));
}

std::string ClusterDirectory::FormatLoginParameters(std::chrono::seconds connect_timeout, bool uses_passfile) const {
  const std::string password = ReadFirstLine(GetPasswordFile());
  const Path passfile = admin_.path / "pgpass";
  if (uses_passfile) {
    const std::string escaped_password =
        boost::replace_all_copy(boost::replace_all_copy(password, "\\", "\\\\"), ":", "\\:");
    WriteFile(passfile, fmt::format("*:*:*:{}:{}\n", kInitialUserName, escaped_password), kSecretFileMode);
  }
  // With sslrootcert, sslmode=require verifies the server's certificate wherever that file exists.
  const std::string ca_file = QuoteDsnValue(GetAdminDirectory().GetCaFile());
  return fmt::format("user={} {} dbname=hexad sslmode=require sslrootcert={} connect_timeout={} {}", kInitialUserName,
                     uses_passfile ? "passfile=" + QuoteDsnValue(passfile) : "password=" + QuoteDsnValue(password),
                     ca_file, connect_timeout.count(), kDsnTcpTimeouts);
}

}  // namespace hexad
