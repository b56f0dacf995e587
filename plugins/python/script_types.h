// The objects that a Python selection gets (python/talvik/selection.py).
#pragma once

#include <pybind11/pybind11.h>

#include <memory>

#include "talvik/selection.hpp"

namespace talvik {

/// A pointer that a script may keep beyond the call in which it is valid.
template <class T>
struct BorrowedPointer {
  T* pointer = nullptr;

  T& get_object() const {
    if (pointer != nullptr) return *pointer;
    throw std::runtime_error("this object was valid only during the call that received it");
  }
};

struct ScriptContext : BorrowedPointer<const talvik_selection_context> {};
struct ScriptEvent : BorrowedPointer<const talvik_event> {};
struct ScriptOutput : BorrowedPointer<talvik_selection_output> {
  pybind11::dict path_indices;  ///< By name.
};

/// Owns the Python object of a BorrowedPointer, and clears that pointer when it is destroyed.
template <class T>
class ScopedArgument {
 public:
  explicit ScopedArgument(T value)
      : value_(std::make_shared<T>(std::move(value))), object_(pybind11::cast(value_)) {}
  ScopedArgument(const ScopedArgument&) = delete;
  ScopedArgument& operator=(const ScopedArgument&) = delete;
  ~ScopedArgument() { value_->pointer = nullptr; }

  const pybind11::object& get_object() const { return object_; }

 private:
  std::shared_ptr<T> value_;
  pybind11::object object_;
};

void define_script_types(pybind11::module_& module);

}  // namespace talvik
