#include "controller/status_page.h"

#include <arpa/inet.h>
#include <google/protobuf/util/json_util.h>
#include <openssl/crypto.h>

#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "controller/status_page_html.h"
#include "runtime/check.h"
#include "runtime/http.h"

namespace hexad::controller {
namespace {

using StatusSource = std::function<pb::ClusterStatus(const pb::ClusterStatusRequest&)>;

constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; connect-src 'self'; img-src data:; "
    "frame-ancestors 'none'";

bool IsLoopbackAddress(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  in_addr ipv4{};
  return host == "localhost" || host == "[::1]" ||
         (inet_pton(AF_INET, host.c_str(), &ipv4) == 1 && ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
}

bool HasPassword(const HttpRequest& request, const std::string& password) {
  const std::string scheme = "Basic ";
  std::string credentials;
  if (!absl::StartsWithIgnoreCase(request.authorization, scheme) ||
      !absl::Base64Unescape(request.authorization.substr(scheme.size()), &credentials)) {
    return false;
  }
  const size_t colon = credentials.find(':');
  return colon != std::string::npos && credentials.size() - colon - 1 == password.size() &&
         CRYPTO_memcmp(credentials.data() + colon + 1, password.data(), password.size()) == 0;
}

HttpResponse RenderStatus(const StatusSource& get_status) {
  pb::ClusterStatusRequest request;
  request.set_omit_segments(true);
  request.set_include_history(true);
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  HttpResponse response{.content_type = "application/json", .headers = {{"Cache-Control", "no-store"}}};
  if (const auto status = google::protobuf::util::MessageToJsonString(get_status(request), &response.body, options);
      !status.ok()) {
    return {.status_code = 500, .body = status.ToString()};
  }
  return response;
}

HttpResponse RouteRequest(const HttpRequest& request, const StatusSource& get_status) {
  if (request.method != "GET") {
    return {.status_code = 405, .body = "The status page is read-only.\n", .headers = {{"Allow", "GET, HEAD"}}};
  }
  const std::string path = request.target.substr(0, request.target.find('?'));
  if (path == "/") {
    return {.content_type = "text/html; charset=utf-8",
            .body = kStatusPageHtml,
            .headers = {{"Content-Security-Policy", kContentSecurityPolicy}}};
  }
  if (path == "/status.json") {
    return RenderStatus(get_status);
  }
  return {.status_code = 404, .body = "The paths are / and /status.json.\n"};
}

}  // namespace

absl::Status StartStatusPage(Network& network, const std::string& address, const std::string& password,
                             StatusSource get_status) {
  const bool needs_password = !IsLoopbackAddress(address);
  if (needs_password && password.empty()) {
    return MakeError(absl::StatusCode::kInvalidArgument,
                     "the status page needs a password, because {} is not a loopback address", address);
  }
  HEXAD_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, network.Listen(address, Security::kNone));
  const auto handle_request = [needs_password, password,
                               get_status = std::move(get_status)](const HttpRequest& request) {
    if (needs_password && !HasPassword(request, password)) {
      return HttpResponse{.status_code = 401,
                          .body = "The status page's password is required, with any user name.\n",
                          .headers = {{"WWW-Authenticate", "Basic realm=\"Hexad\""}}};
    }
    return RouteRequest(request, get_status);
  };
  StartHttpServer(std::move(listener), handle_request, {.use_tls = needs_password});
  return absl::OkStatus();
}

}  // namespace hexad::controller
