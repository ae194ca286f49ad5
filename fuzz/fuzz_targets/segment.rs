#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    kiroa_fuzz::check_segment(bytes);
});
