#include "client/core/open_ssl_guard.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include "base/check.h"

namespace slotkv::client {
namespace {

// Busy threads would starve a fork() on std::shared_mutex, which a child cannot reset either.
constexpr pthread_rwlock_t kUnlockedLock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
pthread_rwlock_t fork_lock = kUnlockedLock;

const int kForkHandlerError =
    pthread_atfork([] { pthread_rwlock_wrlock(&fork_lock); },
                   [] { pthread_rwlock_unlock(&fork_lock); }, [] { fork_lock = kUnlockedLock; });

// OpenSSL's own cleanup at the exit of a thread takes a global lock. This one runs before it.
struct ThreadCleanup {
  ~ThreadCleanup() {
    pthread_rwlock_rdlock(&fork_lock);
    OPENSSL_thread_stop();
    pthread_rwlock_unlock(&fork_lock);
  }
};

}  // namespace

OpenSslGuard::OpenSslGuard() {
  SLOTKV_CHECK(kForkHandlerError == 0, "pthread_atfork returned {}", kForkHandlerError);
  thread_local const ThreadCleanup cleanup;
  pthread_rwlock_rdlock(&fork_lock);
}

OpenSslGuard::~OpenSslGuard() { pthread_rwlock_unlock(&fork_lock); }

}  // namespace slotkv::client
