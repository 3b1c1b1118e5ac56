/* Links the runtime into a flat, position-independent image. See interface.h for the offsets. */
OUTPUT_FORMAT(binary)
ENTRY(enter_runtime)
SECTIONS {
  .text 0 : { KEEP(*(.entry)) *(.text .text.*) *(.rodata .rodata.*) }
  .data : { *(.data .data.* .bss .bss.* .got) }
  ASSERT(SIZEOF(.data) == 0, "the runtime must have no variable and no absolute address")
  ASSERT(. <= 0x4000, "the runtime's code exceeds kStateOffset")
  runtime_state = ADDR(.text) + 0x4000;
  /DISCARD/ : { *(.eh_frame .comment .note.*) }
}
