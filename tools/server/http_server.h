#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"

namespace slotkv::tools {

struct HttpReply {
  int status = 200;
  std::string text;
};

// Answers GET and HEAD requests on threads of its own, one request per connection. The threads, the
// size of a request and the duration of a connection are all bounded.
class HttpServer {
 public:
  using Handler = std::function<HttpReply(const std::string& path)>;  // Called concurrently.

  // Throws if it cannot listen on `address`.
  HttpServer(const std::string& address, Handler handler);
  // Waits for the requests in progress.
  ~HttpServer();

 private:
  class Protocol;

  void ServeConnections(const std::stop_token& stop_token);

  FileDescriptor listener_;
  std::unique_ptr<Protocol> protocol_;
  std::vector<std::jthread> threads_;
};

}  // namespace slotkv::tools
