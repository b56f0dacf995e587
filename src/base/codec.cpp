#include "base/codec.h"

namespace talvik {

// Where GCC 12 inlines this insertion, it reports a false -Wstringop-overflow.
void Encoder::write_bytes(ByteView bytes) {
  output_.insert(output_.end(), bytes.begin(), bytes.end());
}

}  // namespace talvik
