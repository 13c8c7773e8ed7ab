// A form of text fields, whose answers become the view's parameters.
import { go, varied, type Params } from "../router";

export function Ask({ fields, params, action }: { fields: Record<string, string>; params: Params; action: string }) {
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    const inputs = [...(event.currentTarget as HTMLFormElement).querySelectorAll("input")];
    go(
      varied({
        page: "",
        paths: "",
        link: "",
        show: "",
        ...Object.fromEntries(inputs.map((input) => [input.name, input.value.trim()])),
      }),
    );
  };
  return (
    <form class="tools" onSubmit={submit}>
      {Object.entries(fields).map(([name, label]) => (
        <input
          key={name + params[name]}
          name={name}
          aria-label={label}
          placeholder={label}
          defaultValue={params[name]}
          autocomplete="off"
        />
      ))}
      <button>{action}</button>
    </form>
  );
}
