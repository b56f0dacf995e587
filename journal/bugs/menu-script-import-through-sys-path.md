# A script imports an unlisted module through `sys.path`

- **Found by** a tester (model). Script: `script_imports_unlisted_module_through_sys_path`.
- **Showed as** two runs with equal menus that kept different events.
- **Cause.** Whatever `sys.path` found counted as installed, and scripts often add their own directory to it.
- **Fix.** The module's file decides. It is installed if the nearest known directory above it is a `site-packages`, a `dist-packages`, or was in
  `sys.path` before the script ran and is not the script's. Any other file must be listed.
- **Rejected or left.** Code that the script loads without an import, as by `exec` or `spec_from_file_location`, is a file that it reads, and is not
  checked.
- **Test.** `test_refuse_an_unlisted_module_that_the_script_adds_to_sys_path`.
- **Cost.** None.
